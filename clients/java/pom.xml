<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.github.tallowmere</groupId>
  <artifactId>bastion-client</artifactId>
  <version>0.9.0</version>
  <name>Bastion client</name>
  <description>Files, locks, elections, groups and fencing in a Bastion cell. It needs only Java 17.</description>
  <url>https://github.com/tallowmere/bastion</url>
  <properties>
    <maven.compiler.source>17</maven.compiler.source>
    <maven.compiler.target>17</maven.compiler.target>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
  </properties>
</project>
