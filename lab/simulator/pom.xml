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
  <artifactId>tallymark-simulator</artifactId>
  <description>A whole cluster in one thread, replayable from a seed.</description>

  <properties>
    <skip.module>${skip.simulator}</skip.module>
    <simulator.compilers>-XX:TieredStopAtLevel=4</simulator.compilers>
    <simulator.forks>0.125C</simulator.forks>
    <simulator.heap>3g</simulator.heap>
  </properties>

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
      <groupId>dev.tallymark</groupId>
      <artifactId>tallymark-oracle</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tallymark</groupId>
      <artifactId>tallymark-fakes</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <forkCount>${simulator.forks}</forkCount>
          <argLine>${test.jvm} -Xmx${simulator.heap} ${simulator.compilers} -XX:ReservedCodeCacheSize=512m -XX:MetaspaceSize=512m -XX:+UseParallelGC</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
