<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.gareplay</groupId>
    <artifactId>gareplay</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>gareplay-radio-linux</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.gareplay</groupId>
      <artifactId>gareplay-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>net.java.dev.jna</groupId>
      <artifactId>jna</artifactId>
      <version>${jna.version}</version>
    </dependency>
    <dependency>
      <groupId>org.gareplay</groupId>
      <artifactId>gareplay-client</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <!-- scripts/test-hwsim runs the tests in a virtual machine, without Maven. -->
    <dependency>
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-console</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
