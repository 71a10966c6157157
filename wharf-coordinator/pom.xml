<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.wharf</groupId>
    <artifactId>wharf</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>wharf-coordinator</artifactId>
  <description>Sessions, transactions, scheduler and maintenance</description>

  <dependencies>
    <dependency>
      <groupId>com.ongres.scram</groupId>
      <artifactId>scram-common</artifactId>
      <version>3.4</version>
    </dependency>
    <dependency>
      <groupId>io.wharf</groupId>
      <artifactId>wharf-worker</artifactId>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
      <version>1.18.0</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>io.wharf</groupId>
      <artifactId>wharf-test-ports</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
