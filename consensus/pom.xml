<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.shortfall</groupId>
    <artifactId>shortfall</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>shortfall-consensus</artifactId>
  <description>The sequencer core, free of I/O, threads and clocks</description>
  <properties>
    <!-- These tests compute for long enough to repay the optimizing compiler. -->
    <test.jvm>-XX:+UseParallelGC</test.jvm>
  </properties>
</project>
