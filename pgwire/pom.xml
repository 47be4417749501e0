<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kiloshard</groupId>
    <artifactId>kiloshard</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>kiloshard-pgwire</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.kiloshard</groupId>
      <artifactId>kiloshard-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.kiloshard</groupId>
      <artifactId>kiloshard-core</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.ongres.scram</groupId>
      <artifactId>scram-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
