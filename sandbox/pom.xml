<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.tallyway</groupId>
    <artifactId>tallyway</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>tallyway-sandbox</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.tallyway</groupId>
      <artifactId>tallyway-board</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tallyway</groupId>
      <artifactId>tallyway-log</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tallyway</groupId>
      <artifactId>tallyway-ledger</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tallyway</groupId>
      <artifactId>tallyway-gateway</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tallyway</groupId>
      <artifactId>tallyway-watch</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
    </dependency>
  </dependencies>
</project>
