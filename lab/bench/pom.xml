<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tallymark</groupId>
    <artifactId>tallymark-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tallymark-bench</artifactId>
  <description>Northgate traffic, and the runs that measure and check a cluster under it.</description>

  <properties>
    <skip.module>${skip.tools}</skip.module>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.tallymark</groupId>
      <artifactId>tallymark-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tallymark</groupId>
      <artifactId>tallymark-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tallymark</groupId>
      <artifactId>tallymark-depot</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tallymark</groupId>
      <artifactId>tallymark-tally</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tallymark</groupId>
      <artifactId>tallymark-fakes</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tallymark</groupId>
      <artifactId>tallymark-oracle</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>org.duckdb</groupId>
      <artifactId>duckdb_jdbc</artifactId>
    </dependency>
    <dependency>
      <groupId>io.vertx</groupId>
      <artifactId>vertx-core</artifactId>
    </dependency>
  </dependencies>
</project>
