<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.gareplay</groupId>
    <artifactId>gareplay</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>gareplay-replication</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.gareplay</groupId>
      <artifactId>gareplay-server-common</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.microraft</groupId>
      <artifactId>microraft</artifactId>
      <version>0.9</version>
    </dependency>
  </dependencies>
</project>
