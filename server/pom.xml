<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tallymark</groupId>
    <artifactId>tallymark-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>tallymark-server</artifactId>
  <description>Runs a node on real sockets and disks.</description>

  <dependencies>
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
      <artifactId>tallymark-catalog</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.vertx</groupId>
      <artifactId>vertx-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.vertx</groupId>
      <artifactId>vertx-web</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tallymark</groupId>
      <artifactId>tallymark-fakes</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
