<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.nomadtree</groupId>
    <artifactId>nomadtree-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>nomadtree-importer</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.nomadtree</groupId>
      <artifactId>nomadtree-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.nomadtree</groupId>
      <artifactId>nomadtree-server</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-compress</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-csv</artifactId>
    </dependency>
  </dependencies>
</project>
