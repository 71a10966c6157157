<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.wharf</groupId>
    <artifactId>wharf</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>wharf-rpc</artifactId>
  <description>Transport and membership</description>

  <dependencies>
    <dependency>
      <groupId>io.wharf</groupId>
      <artifactId>wharf-vector</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
    </dependency>
    <dependency>
      <groupId>io.wharf</groupId>
      <artifactId>wharf-test-ports</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
