<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.quarrycommons</groupId>
    <artifactId>quarry</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>quarry-contract</artifactId>
  <description>What a runtime shares with peers and clients: its pipes, and how values are read.</description>

  <dependencies>
    <dependency>
      <groupId>org.quarrycommons</groupId>
      <artifactId>quarry-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.quarrycommons</groupId>
      <artifactId>quarry-model</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <configuration>
          <importPaths>
            <importPath>${project.basedir}/../model/src/main/protobuf</importPath>
          </importPaths>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
