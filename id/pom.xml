<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kiloshard</groupId>
    <artifactId>kiloshard</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>kiloshard-id</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.kiloshard</groupId>
      <artifactId>kiloshard-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.kiloshard</groupId>
      <artifactId>kiloshard-metadata</artifactId>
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
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- The load generator's collections, page faults and deoptimizations count as latency. -->
          <argLine>--enable-native-access=ALL-UNNAMED -Dio.netty.leakDetection.level=disabled
            -XX:+UseParallelGC -XX:ParallelGCThreads=4 -Xms384m -Xmn192m -XX:+AlwaysPreTouch
            -XX:MetaspaceSize=128m -XX:ReservedCodeCacheSize=240m -XX:TieredStopAtLevel=1
            -XX:+PerfDisableSharedMem</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
