<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.shortfall</groupId>
    <artifactId>shortfall</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>shortfall-simulator</artifactId>
  <description>Seeded simulation of whole replicas</description>
  <properties>
    <!-- These tests compute for long enough to repay the optimizing compiler. -->
    <test.jvm>-XX:+UseParallelGC</test.jvm>
  </properties>
  <dependencies>
    <dependency>
      <groupId>org.shortfall</groupId>
      <artifactId>shortfall-replica</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.shortfall</groupId>
      <artifactId>shortfall-audit</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.shortfall</groupId>
      <artifactId>shortfall-storage</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.shortfall</groupId>
      <artifactId>shortfall-ledger</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
