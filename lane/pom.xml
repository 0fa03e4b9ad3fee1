<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.tallyway</groupId>
    <artifactId>tallyway</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>tallyway-lane</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.tallyway</groupId>
      <artifactId>tallyway-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tallyway</groupId>
      <artifactId>tallyway-replication</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tallyway</groupId>
      <artifactId>tallyway-archive</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tallyway</groupId>
      <artifactId>tallyway-spend</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tallyway</groupId>
      <artifactId>tallyway-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
