package io.kiloshard.core.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigWatcherTest {
  private static final UserConfig OWNER = new UserConfig("owner", "secret", AccessLevel.MIGRATION);

  private final List<List<UserConfig>> reloads = new ArrayList<>();
  private Path file;
  private ClusterConfig config;
  private ConfigWatcher watcher;

  @BeforeEach
  void createWatcher(@TempDir Path directory) throws IOException {
    file = directory.resolve("cluster.yaml");
    config =
        ConfigFile.readConfig(Files.writeString(file, ConfigFileTest.VALID_TEXT))
            .withUsers(List.of(OWNER));
    watcher = new ConfigWatcher(file, config, changed -> reloads.add(changed.users()));
  }

  @Test
  void appliesOnlyContentThatTwoChecksHaveSeen() throws IOException {
    var shop = new UserConfig("shop", "secret", AccessLevel.APPLICATION);
    writeUsers(shop);
    watcher.checkFile();
    writeUsers(OWNER, shop);
    watcher.checkFile();
    assertThat(reloads).isEmpty();

    watcher.checkFile();
    watcher.checkFile();
    assertThat(reloads).containsExactly(List.of(OWNER, shop));
  }

  @Test
  void ignoresInvalidFileAndKeepsAccessLevels() throws IOException {
    Files.writeString(file, "users: [");
    watcher.checkFile();
    assertThatThrownBy(watcher::checkFile).isInstanceOf(ConfigException.class);

    writeUsers(new UserConfig("owner", "changed", AccessLevel.READ_ONLY));
    watcher.checkFile();
    watcher.checkFile();
    assertThat(reloads)
        .containsExactly(List.of(new UserConfig("owner", "changed", AccessLevel.MIGRATION)));
  }

  @Test
  void admitsRemovedUserAgainOnlyWithItsFormerAccessLevel() throws IOException {
    var shop = new UserConfig("shop", "secret", AccessLevel.APPLICATION);
    reloadUsers(OWNER, shop);
    reloadUsers(OWNER);

    reloadUsers(OWNER, new UserConfig("shop", "changed", AccessLevel.READ_ONLY));
    assertThat(reloads.getLast()).containsExactly(OWNER);

    reloadUsers(OWNER, shop);
    assertThat(reloads.getLast()).containsExactly(OWNER, shop);
  }

  private void reloadUsers(UserConfig... users) throws IOException {
    writeUsers(users);
    watcher.checkFile();
    watcher.checkFile();
  }

  private void writeUsers(UserConfig... users) throws IOException {
    ConfigFile.writeConfig(file, config.withUsers(List.of(users)));
  }
}
