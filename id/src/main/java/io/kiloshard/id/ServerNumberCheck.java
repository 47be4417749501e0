package io.kiloshard.id;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.ServerNumbers;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.metadata.RelatedArchives;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;

/** Keeps a new ID server from using the number of an original or a restored copy of its cluster. */
record ServerNumberCheck(
    ClusterConfig config, String nodeName, MetadataStore metadata, ControlClient client) {

  /** Exempts the server that starts in {@code directory} with {@code serverNumber}. */
  static void confirmNumber(Path directory, int serverNumber) throws IOException {
    DurableFiles.writeAtomically(getConfirmationFile(directory, serverNumber), "");
  }

  /**
   * Throws unless the number is confirmed, no related cluster exists, or a controller claims it.
   */
  void claimNumber() {
    int serverNumber = IdServer.getServerNumber(config, nodeName);
    Path confirmationFile = getConfirmationFile(config.getNodeDirectory(nodeName), serverNumber);
    if (Files.exists(confirmationFile)
        || (ServerNumbers.listPredecessorIdNumbers(config).isEmpty()
            && RelatedArchives.readRecord(metadata).directoriesByClusterId().isEmpty())) {
      return;
    }
    var reasons = new ArrayList<String>();
    for (NodeConfig controller : config.getNodes(Role.CONTROLLER)) {
      try {
        client.call(
            controller.getRpcAddress(), RelatedArchives.CLAIM_METHOD, serverNumber, Empty.class);
        return;
      } catch (SqlException e) {
        reasons.add(e.getMessage());
      }
    }
    throw new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "%s; if each related cluster with the number %d has stopped for good, create the file %s"
            .formatted(
                String.join("; ", reasons.stream().distinct().toList()),
                serverNumber,
                confirmationFile));
  }

  private static Path getConfirmationFile(Path directory, int serverNumber) {
    return directory.resolve("confirmed-number-" + serverNumber);
  }
}
