package io.kiloshard.core.backup;

import io.kiloshard.core.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The {@link WalChain}s of one shard in the archive {@code root}. */
public record ShardArchive(Path root, int shardId) {
  public Path getDirectory() {
    return root.resolve(ArchiveFiles.SHARD_DIRECTORY_NAME).resolve(Integer.toString(shardId));
  }

  public WalChain getChain(long chainMillis) {
    return new WalChain(getDirectory().resolve(Long.toString(chainMillis)));
  }

  public NavigableSet<Long> listChains() throws IOException {
    return Files.exists(getDirectory())
        ? ArchiveFiles.listNumbers(getDirectory(), "")
        : new TreeSet<>();
  }

  public WalChain createChain() throws IOException {
    NavigableSet<Long> chains = listChains();
    WalChain chain =
        getChain(Math.max(System.currentTimeMillis(), chains.isEmpty() ? 0 : chains.last() + 1));
    Files.createDirectories(chain.getWalDirectory());
    for (Path parent :
        List.of(
            chain.directory(), getDirectory(), root.resolve(ArchiveFiles.SHARD_DIRECTORY_NAME))) {
      DurableFiles.syncPath(parent);
    }
    return chain;
  }
}
