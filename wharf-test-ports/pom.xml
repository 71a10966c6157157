<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.wharf</groupId>
    <artifactId>wharf</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>wharf-test-ports</artifactId>
  <description>The reservation of TCP ports for the tests of all modules</description>
</project>
