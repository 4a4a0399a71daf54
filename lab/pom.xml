<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.quarrycommons</groupId>
    <artifactId>quarry</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>quarry-lab</artifactId>
  <description>Scenarios on real processes, and the lab command.</description>

  <dependencies>
    <dependency>
      <groupId>org.quarrycommons</groupId>
      <artifactId>quarry-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.quarrycommons</groupId>
      <artifactId>quarry-sim</artifactId>
    </dependency>
  </dependencies>

  <profiles>
    <!-- One jar for ./quarry. -->
    <profile>
      <id>launcher</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-shade-plugin</artifactId>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
