<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.quarrycommons</groupId>
    <artifactId>quarry</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>quarry-wasm</artifactId>
  <description>Runs jobs in C, C++ and Rust, as WebAssembly.</description>

  <dependencies>
    <dependency>
      <groupId>org.quarrycommons</groupId>
      <artifactId>quarry-runtime</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer-junit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
      </resource>
      <resource>
        <directory>../sdk</directory>
        <targetPath>sdk</targetPath>
        <includes>
          <include>c/quarry.h</include>
          <include>rust/src/lib.rs</include>
        </includes>
      </resource>
      <resource>
        <directory>../target/c-libraries</directory>
        <targetPath>quarry/wasm/toolchain</targetPath>
        <includes>
          <include>libraries.zip</include>
        </includes>
      </resource>
    </resources>
  </build>
</project>
