<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.shortfall</groupId>
    <artifactId>shortfall</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>shortfall-prices</artifactId>
  <description>Tick conflation, price epochs and freshness</description>
  <dependencies>
    <dependency>
      <groupId>org.shortfall</groupId>
      <artifactId>shortfall-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
  </dependencies>
</project>
