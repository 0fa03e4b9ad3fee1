<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.tallyway</groupId>
    <artifactId>tallyway</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>tallyway-bank-keys</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.tallyway</groupId>
      <artifactId>tallyway-bank-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tallyway</groupId>
      <artifactId>tallyway-csv</artifactId>
    </dependency>
    <dependency>
      <groupId>com.stripe</groupId>
      <artifactId>stripe-java</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tallyway</groupId>
      <artifactId>tallyway-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
