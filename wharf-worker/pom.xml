<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.wharf</groupId>
    <artifactId>wharf</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>wharf-worker</artifactId>
  <description>Tasks and exchange</description>

  <dependencies>
    <dependency>
      <groupId>io.wharf</groupId>
      <artifactId>wharf-exec</artifactId>
    </dependency>
    <dependency>
      <groupId>io.wharf</groupId>
      <artifactId>wharf-protocol</artifactId>
    </dependency>
  </dependencies>
</project>
