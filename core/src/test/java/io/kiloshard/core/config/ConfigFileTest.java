package io.kiloshard.core.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigFileTest {
  private static final String SECRET = "0123456789abcdef0123456789abcdef";
  static final String VALID_TEXT =
      """
      version: 1
      secret: 0123456789abcdef0123456789abcdef
      data_directory: .
      users:
        - {name: shop, password: hunter2, access: read_only}
      settings:
        proxy_event_loops: 3
      postgresql:
        work_mem: 8MB
      nodes:
        - {name: agent-0, role: agent, host: 127.0.0.1}
        - {name: id-0, role: id-server, host: localhost}
        - name: shard-0
          role: shard
          host: 127.0.0.1
          port: 5433
          agent: agent-0
      """;

  @TempDir Path directory;

  @Test
  void appliesDefaultsAndOverrides() throws IOException {
    ClusterConfig config = parseConfig(VALID_TEXT);

    assertThat(config.getNode("agent-0").listPorts()).containsExactly(7420, 7421);
    assertThat(config.getInt(Setting.PROXY_EVENT_LOOPS)).isEqualTo(3);
    assertThat(config.getNodeDirectory("shard-0")).isEqualTo(directory.resolve("shard-0"));
    assertThat(config + " " + config.users()).doesNotContain(SECRET, "hunter2");
  }

  @Test
  void routesToAddedShardsWhenNoFoundingShardRemains() throws IOException {
    ClusterConfig config = parseConfig(VALID_TEXT + "    added: true\n");

    assertThat(config.createInitialRoutingTable().findShard("shard-0")).isPresent();
  }

  @Test
  void resolvesTlsFilesAgainstTheFilesDirectory() throws IOException {
    ClusterConfig config =
        parseConfig(
            VALID_TEXT + "tls: {certificate_file: a.crt, key_file: a.key, ca_file: /ca.crt}");
    assertThat(config.tls().keyFile()).isEqualTo(directory.resolve("a.key").toString());
    assertThat(config.tls().caFile()).isEqualTo("/ca.crt");
  }

  @Test
  void acceptsByteOrderMarkAndCrlf() throws IOException {
    assertThat(parseConfig("\uFEFF" + VALID_TEXT.replace("\n", "\r\n\r\n")))
        .isEqualTo(parseConfig(VALID_TEXT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"012345", "1.50", "1_000", "1e3", "0x1F", "True", "yes", "+123"})
  void keepsTextOfUnquotedPassword(String password) throws IOException {
    ClusterConfig config = parseConfig(VALID_TEXT.replace("hunter2", password));

    assertThat(config.users().getFirst().password()).isEqualTo(password);
  }

  @Test
  void resolvesAliasesAndMergeKeys() throws IOException {
    ClusterConfig config =
        parseConfig(
            VALID_TEXT.replace(
                "  - {name: shop, password: hunter2, access: read_only}\n",
                """
                  - &shop {name: shop, password: &shared 012345, access: read_only}
                  - {name: writer, password: *shared, access: application}
                  - {name: reader, <<: *shop}
                  - {<<: *shop, name: owner, access: migration}
                """));

    assertThat(config.users())
        .containsExactly(
            new UserConfig("shop", "012345", AccessLevel.READ_ONLY),
            new UserConfig("writer", "012345", AccessLevel.APPLICATION),
            new UserConfig("reader", "012345", AccessLevel.READ_ONLY),
            new UserConfig("owner", "012345", AccessLevel.MIGRATION));
  }

  @Test
  void refusesExponentialAliases() {
    var text = new StringBuilder("level0: &level0 [1]\n");
    for (int level = 1; level < 15; level++) {
      String aliases = ("*level" + (level - 1) + ", ").repeat(10);
      text.append("level%1$d: &level%1$d [%2$s]\n".formatted(level, aliases));
    }

    assertThatThrownBy(() -> parseConfig(text.toString())).hasMessageContaining("100000 values");
  }

  @Test
  void acceptsYamlSpellingsOfSettings() throws IOException {
    ClusterConfig config =
        parseConfig(
            VALID_TEXT.replace(
                "proxy_event_loops: 3",
                "{pin_busy_event_loops: Off, shard_unix_sockets: yes, plan_cache_size: 20_000}"));

    assertThat(config.getBoolean(Setting.PIN_BUSY_EVENT_LOOPS)).isFalse();
    assertThat(config.getBoolean(Setting.SHARD_UNIX_SOCKETS)).isTrue();
    assertThat(config.getInt(Setting.PLAN_CACHE_SIZE)).isEqualTo(20_000);
  }

  @Test
  void writesOwnerOnlyFileThatReadsBackEqual() throws IOException {
    ClusterConfig config = parseConfig(VALID_TEXT);
    Path file = directory.resolve("copy.yaml");

    ConfigFile.writeConfig(file, config);

    assertThat(ConfigFile.readConfig(file)).isEqualTo(config);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          port: 5433        | prot: 5433     | :16: /nodes/2/prot: unknown key
          port: 5433        | port: high     | :16: /nodes/2/port: 'high' is not a valid int
          port: 5433        | port: 70000    | :16: /nodes/2/port: port 70000 is outside
          port: 5433        | port: 7420     | :13: /nodes/2: address 127.0.0.1:7420 is already used
          port: 5433        | role: shard    | :16: /nodes/2/role: duplicate key
          agent: agent-0    | agent: id-0    | :17: /nodes/2/agent: no agent is named 'id-0'
          role: shard       | role: database | :14: /nodes/2/role: 'database' is not one of [proxy,
          loops: 3          | loops: 0       | :7: /settings/proxy_event_loops: proxy_event_loops must
          proxy_event_loops | event_loops    | :7: /settings/event_loops: 'event_loops' is not one of
          work_mem: 8MB     | fsync: off     | :9: /postgresql/fsync: PostgreSQL parameter 'fsync'
          localhost         | db1.example    | :12: /nodes/1/host: 'db1.example' is not a loopback
          password: hunter2,| ""             | :5: /users/0/password: required key 'password'
          hunter2           | *hunter2       | :5: found an undefined alias
          hunter2           | !a hunter2     | :5: /users/0/password: tags are not supported
          work_mem: 8MB     | a: &a [*a]     | :1: the file has over
          version: 1        | version: 2     | :1: /version: version must be 1
          secret: 0         | secret: @0     | :2: found character '@'
          """)
  void reportsLocationOfInvalidEntry(String original, String replacement, String expected) {
    assertThatThrownBy(() -> parseConfig(VALID_TEXT.replace(original, replacement)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("cluster.yaml" + expected)
        .hasMessageNotContainingAny(SECRET, "hunter2");
  }

  private ClusterConfig parseConfig(String text) throws IOException {
    return ConfigFile.readConfig(Files.writeString(directory.resolve("cluster.yaml"), text));
  }
}
