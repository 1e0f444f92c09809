<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.shortfall</groupId>
    <artifactId>shortfall</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>shortfall-margin</artifactId>
  <description>Margin rules, the incremental engine and the reference calculation</description>
  <properties>
    <!-- These tests compute for long enough to repay the optimizing compiler. -->
    <test.jvm>-XX:+UseParallelGC @../jvm/simd.options</test.jvm>
  </properties>
  <dependencies>
    <dependency>
      <groupId>org.shortfall</groupId>
      <artifactId>shortfall-model</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <execution>
            <id>default-compile</id>
            <configuration>
              <compilerArgs combine.children="append">
                <arg>--add-modules=jdk.incubator.vector</arg>
                <arg>-Xlint:-incubating</arg>
              </compilerArgs>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
