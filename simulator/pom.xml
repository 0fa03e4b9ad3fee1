<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.tallyway</groupId>
    <artifactId>tallyway</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>tallyway-simulator</artifactId>

  <properties>
    <!-- One run under load holds every node of a deployment, which takes over 1.5 GB. -->
    <tallyway.testHeap>3g</tallyway.testHeap>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.tallyway</groupId>
      <artifactId>tallyway-sandbox</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.tallyway</groupId>
      <artifactId>tallyway-board</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.tallyway</groupId>
      <artifactId>tallyway-testkit</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tallyway</groupId>
      <artifactId>tallyway-replication</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.google.jimfs</groupId>
      <artifactId>jimfs</artifactId>
      <version>1.3.2</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <tallyway.countsSegmentBytes>16384</tallyway.countsSegmentBytes>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
