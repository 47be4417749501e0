package io.kiloshard.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcSecurity;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartGateTest {
  /** Several times what an ungated pair of members needs to elect a leader. */
  private static final Duration ELECTION_WINDOW = Duration.ofSeconds(2);

  @TempDir Path directory;

  @ParameterizedTest(name = "emptyDisk={0}")
  @ValueSource(booleans = {false, true})
  void keepsAcknowledgedWriteWhenMemberReturnsWithStaleDisk(boolean emptyDisk) throws Exception {
    try (var ensemble = new TestEnsemble(directory, 3)) {
      Path staleDirectory = ensemble.config.getNodeDirectory("metadata-1");
      ensemble.startMembers(0, 1, 2);
      ensemble.connectStore().close();
      ensemble.stopMembers(1);
      byte[] backup = new MemberStorage(staleDirectory).readArchive();
      ensemble.startMembers(1);
      ensemble.connectStore().close();
      ensemble.stopMembers(2);
      try (var store = ensemble.connectStore()) {
        assertThat(store.createRecord("acknowledged", 7)).isTrue();
      }
      ensemble.stopMembers(0, 1);
      DurableFiles.deleteTree(staleDirectory);
      if (!emptyDisk) {
        new MemberStorage(staleDirectory).installArchive(backup);
      }

      ensemble.startMembers(1, 2);
      Thread.sleep(ELECTION_WINDOW);
      assertThat(ensemble.isAnyServing()).as("a majority that lacks the write serves").isFalse();

      ensemble.startMembers(0);
      try (var store = ensemble.connectStore()) {
        assertThat(store.readRecord("acknowledged", Integer.class)).contains(new Versioned<>(7, 0));
      }
    }
  }

  @Test
  void memberThatWasForcedAloneJoinsTheQuorumOfTheOthers() throws Exception {
    try (var ensemble = new TestEnsemble(directory, 3)) {
      ensemble.startMembers(0, 1, 2);
      ensemble.connectStore().close();
      ensemble.stopMembers(0);
      ensemble.connectStore().close();
      new MemberStorage(ensemble.config.getNodeDirectory("metadata-0"))
          .raiseAcceptedEpoch(LogPosition.EPOCHS_PER_GENERATION);

      ensemble.startMembers(0);

      try (var store = ensemble.connectStore()) {
        store.createRecord("later", 1);
        assertThat(store.readGeneration("later")).isZero();
      }
    }
  }

  @Test
  void resynchronizesEmptyMemberAndStartsWithoutAbsentMemberWhenForced() throws Exception {
    try (var ensemble = new TestEnsemble(directory, 3);
        var client = new ControlClient(RpcSecurity.from(ensemble.config))) {
      ensemble.startMembers(0, 1, 2);
      try (var store = ensemble.connectStore()) {
        store.createRecord("acknowledged", 7);
      }
      ensemble.stopMembers(0);
      DurableFiles.deleteTree(ensemble.config.getNodeDirectory("metadata-0"));
      ensemble.startMembers(0);
      ensemble.connectStore().close();

      // Only the resynchronized member still has the write.
      ensemble.stopMembers(0, 1, 2);
      DurableFiles.deleteTree(ensemble.config.getNodeDirectory("metadata-1"));
      ensemble.startMembers(0, 1);
      for (int index = 0; index < 2; index++) {
        var address = ensemble.config.getNode("metadata-" + index).getRpcAddress();
        assertThat(
                client.call(address, MetadataServer.FORCE_START_METHOD, new Empty(), Boolean.class))
            .isTrue();
      }
      try (var store = ensemble.connectStore()) {
        assertThat(store.readRecord("acknowledged", Integer.class)).isPresent();
        assertThat(store.readGeneration("acknowledged")).isZero();
        store.updateRecord("acknowledged", Integer.class, _ -> 8);
        assertThat(store.readGeneration("acknowledged")).isOne();
      }

      // The absent member joins, and an ordinary start begins no generation.
      ensemble.startMembers(2);
      ensemble.connectStore().close();
      ensemble.stopMembers(0, 1, 2);
      ensemble.startMembers(0, 1, 2);
      try (var store = ensemble.connectStore()) {
        store.updateRecord("acknowledged", Integer.class, _ -> 9);
        assertThat(store.readGeneration("acknowledged")).isOne();
      }
    }
  }
}
