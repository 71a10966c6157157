<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.wharf</groupId>
    <artifactId>wharf</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>wharf-simulator</artifactId>
  <description>A simulated S3 service with injectable faults, for tests</description>

  <dependencies>
    <dependency>
      <groupId>io.wharf</groupId>
      <artifactId>wharf-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>io.wharf</groupId>
      <artifactId>wharf-test-ports</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
