package io.kiloshard.core.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The names in a backup archive that both controllers and agents use. */
public final class ArchiveFiles {
  public static final String CONFIG_FILE_NAME = "cluster.json";
  public static final String SHARD_DIRECTORY_NAME = "shards";

  private ArchiveFiles() {}

  public static List<String> listNames(Path parent) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  /** Returns the numbers of the files whose name is {@code prefix} and a number. */
  public static NavigableSet<Long> listNumbers(Path parent, String prefix) throws IOException {
    return listNames(parent).stream()
        .filter(Pattern.compile(prefix + "\\d{1,18}").asMatchPredicate())
        .map(name -> Long.valueOf(name.substring(prefix.length())))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
