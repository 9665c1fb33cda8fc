<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.nomadtree</groupId>
    <artifactId>nomadtree-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>nomadtree-cli</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.nomadtree</groupId>
      <artifactId>nomadtree-importer</artifactId>
    </dependency>
    <dependency>
      <groupId>io.nomadtree</groupId>
      <artifactId>nomadtree-mirror</artifactId>
    </dependency>
    <dependency>
      <groupId>io.nomadtree</groupId>
      <artifactId>nomadtree-simulator</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive>
            <manifest>
              <addDefaultImplementationEntries>true</addDefaultImplementationEntries>
            </manifest>
          </archive>
        </configuration>
      </plugin>
      <!-- Lists the third-party jars for the launcher script. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>build-classpath</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <excludeGroupIds>io.nomadtree</excludeGroupIds>
              <outputFile>${project.build.directory}/dependencies.classpath</outputFile>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
