package io.kiloshard.core.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.concurrent.Environment;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** Names the schemas that hold the temporary relations of one proxy process's sessions. */
public final class TemporarySchemaNames {
  public static final String PREFIX = "kiloshard_temporary_";

  private final String proxyPrefix;
  private final String processPrefix;
  private final AtomicLong schemaCount = new AtomicLong();

  public TemporarySchemaNames(String proxyName) {
    proxyPrefix =
        "%s%012x_"
            .formatted(
                PREFIX,
                UUID.nameUUIDFromBytes(proxyName.getBytes(UTF_8)).getMostSignificantBits() >>> 16);
    processPrefix = "%s%016x_".formatted(proxyPrefix, Environment.getRandom().nextLong());
  }

  public static boolean isTemporary(String schemaName) {
    return schemaName.startsWith(PREFIX);
  }

  /** Returns a name that no session of the cluster has used. */
  public String createName() {
    return processPrefix + schemaCount.incrementAndGet();
  }

  /** Tests for a schema of an earlier process of this proxy. */
  public boolean isOrphaned(String schemaName) {
    return schemaName.startsWith(proxyPrefix) && !schemaName.startsWith(processPrefix);
  }
}
