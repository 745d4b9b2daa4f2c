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
    <simulator.compilers>-XX:TieredStopAtLevel=1</simulator.compilers>
    <simulator.forks>0.1875C</simulator.forks>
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
          <!-- The seeds, the mutants and the squeezes take minutes each: side by side on a large machine. -->
          <forkCount>${simulator.forks}</forkCount>
          <!-- So that SqueezedTest and SimulationTest, which take longest, begin early. -->
          <runOrder>reversealphabetical</runOrder>
          <!-- Each mutant and squeeze loads the classes anew, and ends before the optimizing compiler
               has paid for itself. See journal/the-mutants-run-without-the-optimizing-compiler.md. -->
          <argLine>${test.jvm} ${simulator.compilers} -XX:ReservedCodeCacheSize=512m -XX:MetaspaceSize=512m -XX:+UseParallelGC</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
