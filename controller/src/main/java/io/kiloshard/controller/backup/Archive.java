package io.kiloshard.controller.backup;

import static io.kiloshard.core.backup.ArchiveFiles.CONFIG_FILE_NAME;
import static io.kiloshard.core.backup.ArchiveFiles.listNames;
import static io.kiloshard.core.backup.ArchiveFiles.listNumbers;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kiloshard.core.backup.ArchiveFiles;
import io.kiloshard.core.backup.ShardArchive;
import io.kiloshard.core.backup.WalChain;
import io.kiloshard.core.backup.WalPosition;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ConfigException;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.json.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The backup directory of one cluster: its configuration, a file for each {@link RestorePoint}, and
 * the {@link WalChain}s of each shard. A point's file is written after everything that it needs.
 */
public final class Archive {
  private static final String LOCATIONS_FILE_NAME = "locations.json";
  private static final String SCHEDULE_FILE_NAME = "schedule.json";
  private static final String POINT_PREFIX = "point-";

  private final Path directory;

  private Archive(Path directory) {
    this.directory = directory;
  }

  /** Never creates a file, so that an unmounted volume is an error. */
  public static Archive open(Path directory) throws IOException {
    if (Files.notExists(directory.resolve(CONFIG_FILE_NAME))) {
      throw new IOException(directory + " is not a backup: it has no " + CONFIG_FILE_NAME);
    }
    return new Archive(directory);
  }

  /** Like {@link #open}, for writing. Keeps the stored configuration current. */
  static Archive openForCluster(Path directory, ClusterConfig config) throws IOException {
    Archive archive = open(directory);
    ClusterConfig stored = archive.readConfig();
    if (!stored.secret().equals(identifyCluster(config))) {
      throw new IOException(directory + " holds the backup of another cluster");
    }
    if (!stored.equals(removeSecret(config))) {
      archive.writeConfig(config);
    }
    return archive;
  }

  /** Creates an archive in an empty or absent directory, or accepts that of the same cluster. */
  static synchronized Archive create(Path directory, ClusterConfig config) throws IOException {
    var archive = new Archive(Files.createDirectories(directory));
    if (archive.isEmpty()) {
      var ownerOnly =
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
      for (Path child : archive.listSubdirectories()) {
        Files.deleteIfExists(child);
        Files.createDirectory(child, ownerOnly);
      }
      archive.writeSchedule(BackupSchedule.DEFAULT);
      archive.writeConfig(config);
    } else if (Files.notExists(directory.resolve(CONFIG_FILE_NAME))) {
      throw new IOException(directory + " is neither empty nor a backup");
    }
    return openForCluster(directory, config);
  }

  /** Ignores what a failed or interrupted {@link #create} has left. */
  private boolean isEmpty() throws IOException {
    for (String name : listNames(directory)) {
      Path child = directory.resolve(name);
      if (!name.equals("lost+found")
          && !name.contains(SCHEDULE_FILE_NAME)
          && !name.startsWith("." + CONFIG_FILE_NAME)
          && !(listSubdirectories().contains(child) && listNames(child).isEmpty())) {
        return false;
      }
    }
    return true;
  }

  private List<Path> listSubdirectories() {
    return List.of(getPointDirectory(), directory.resolve(ArchiveFiles.SHARD_DIRECTORY_NAME));
  }

  /**
   * Returns the cluster's configuration, without the PostgreSQL parameters that only an earlier
   * release accepted. Its secret only identifies the cluster.
   */
  public ClusterConfig readConfig() throws IOException {
    Path file = directory.resolve(CONFIG_FILE_NAME);
    try {
      ObjectNode tree = Json.MAPPER.readValue(Files.readAllBytes(file), ObjectNode.class);
      JsonNode parameters = tree.path("postgresql");
      tree.putObject("postgresql");
      ClusterConfig config = Json.MAPPER.treeToValue(tree, ClusterConfig.class);
      for (Map.Entry<String, JsonNode> parameter : parameters.properties()) {
        config = addParameterIfValid(config, parameter.getKey(), parameter.getValue().asText());
      }
      return config;
    } catch (JsonProcessingException e) {
      // The parser's message can quote a password.
      throw new IOException(file + " is damaged");
    }
  }

  private static ClusterConfig addParameterIfValid(
      ClusterConfig config, String name, String value) {
    try {
      return config.withOverrides(Map.of(), Map.of(name, value));
    } catch (ConfigException e) {
      return config;
    }
  }

  /** Returns the value that replaces the secret of {@code config} in its archive. */
  public static String identifyCluster(ClusterConfig config) {
    return config.deriveSecret("backup");
  }

  String getDirectory() {
    return directory.toAbsolutePath().normalize().toString();
  }

  Path getClaimDirectory() {
    return directory.resolve("id-numbers");
  }

  /** Returns the file names of the {@link IdNumberClaims}, which start with their number. */
  List<String> listClaimNames() throws IOException {
    return Files.notExists(getClaimDirectory())
        ? List.of()
        : listNames(getClaimDirectory()).stream().filter(name -> name.matches("\\d-.+")).toList();
  }

  /** Throws if the archive is read-only, also without {@code names}. */
  void createClaims(Collection<String> names) throws IOException {
    Path parent = getClaimDirectory();
    if (Files.notExists(parent)) {
      Files.createDirectories(parent);
      DurableFiles.syncPath(directory);
    }
    if (!Files.isWritable(parent)) {
      throw new AccessDeniedException(parent.toString());
    }
    for (String name : names) {
      Files.write(parent.resolve(name), new byte[0]);
    }
    DurableFiles.syncPath(parent);
  }

  /** Returns a number that a rename keeps and a copy changes. */
  long readInode() throws IOException {
    return (Long) Files.getAttribute(getPointDirectory(), "unix:ino");
  }

  void writeLocations(ArchiveLocations locations) throws IOException {
    DurableFiles.writeAtomically(directory.resolve(LOCATIONS_FILE_NAME), Json.encode(locations));
  }

  Optional<ArchiveLocations> readLocations() throws IOException {
    Path file = directory.resolve(LOCATIONS_FILE_NAME);
    try {
      return Files.notExists(file)
          ? Optional.empty()
          : Optional.of(Json.MAPPER.readValue(Files.readAllBytes(file), ArchiveLocations.class));
    } catch (JsonProcessingException e) {
      throw new IOException(
          file + " is damaged; delete it if no other cluster was restored from this archive", e);
    }
  }

  void writeSchedule(BackupSchedule schedule) throws IOException {
    DurableFiles.writeAtomically(directory.resolve(SCHEDULE_FILE_NAME), Json.encode(schedule));
  }

  BackupSchedule readSchedule() throws IOException {
    Path file = directory.resolve(SCHEDULE_FILE_NAME);
    try {
      return Files.notExists(file)
          ? BackupSchedule.MANUAL
          : Json.MAPPER.readValue(Files.readAllBytes(file), BackupSchedule.class);
    } catch (JsonProcessingException e) {
      throw new IOException(
          file + " is damaged; delete it, and set the schedule with 'backup create'", e);
    }
  }

  /** Returns the times of the restore points, in milliseconds. */
  public NavigableSet<Long> listPoints() throws IOException {
    return listNumbers(getPointDirectory(), POINT_PREFIX);
  }

  public RestorePoint readPoint(long timeMillis) throws IOException {
    Path file = getPointFile(timeMillis);
    try (InputStream input =
        new GZIPInputStream(new ByteArrayInputStream(Files.readAllBytes(file)))) {
      return Json.MAPPER.readValue(input.readAllBytes(), RestorePoint.class);
    } catch (IOException e) {
      throw new IOException("cannot read the restore point " + file, e);
    }
  }

  /** The file is compressed for the sake of its checksum. */
  void writePoint(RestorePoint point) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(Json.encode(point));
    }
    DurableFiles.writeAtomically(getPointFile(point.timeMillis()), bytes.toByteArray());
  }

  public WalChain getChain(int shardId, long chainMillis) {
    return new ShardArchive(directory, shardId).getChain(chainMillis);
  }

  /** Deletes the restore points before the one at {@code timeMillis}, and what only they need. */
  public void deleteBefore(long timeMillis) throws IOException {
    RestorePoint oldest = readPoint(timeMillis);
    // A point also lacks the shards that are joining, whose files later points need.
    var removedShardIds = new TreeSet<Integer>();
    Set<Long> oldPoints = listPoints().headSet(timeMillis);
    oldPoints.forEach(pointMillis -> removedShardIds.addAll(listShardIds(pointMillis)));
    removedShardIds.removeAll(oldest.shards().keySet());
    // After a loss of all copies of the routing table, a later shard can have the same ID.
    for (long pointMillis : listPoints().tailSet(timeMillis)) {
      if (!removedShardIds.isEmpty()) {
        removedShardIds.removeAll(listShardIds(pointMillis));
      }
    }
    // Only the old points name these shards, so a repeated call needs them until this has ended.
    for (int shardId : removedShardIds) {
      DurableFiles.deleteTree(new ShardArchive(directory, shardId).getDirectory());
    }
    for (long pointMillis : oldPoints) {
      Files.deleteIfExists(getPointFile(pointMillis));
    }
    DurableFiles.syncPath(getPointDirectory());
    for (var entry : oldest.shards().entrySet()) {
      int shardId = entry.getKey();
      WalPosition position = entry.getValue();
      for (long chainMillis :
          new ShardArchive(directory, shardId).listChains().headSet(position.chainMillis())) {
        DurableFiles.deleteTree(getChain(shardId, chainMillis).directory());
      }
      getChain(shardId, position.chainMillis()).deleteBefore(position);
    }
  }

  /** Returns nothing for a damaged point, which must not prevent its own deletion. */
  private Set<Integer> listShardIds(long pointMillis) {
    try {
      return readPoint(pointMillis).shards().keySet();
    } catch (IOException e) {
      return Set.of();
    }
  }

  private void writeConfig(ClusterConfig config) throws IOException {
    DurableFiles.writeAtomically(
        directory.resolve(CONFIG_FILE_NAME), Json.encode(removeSecret(config)));
  }

  private static ClusterConfig removeSecret(ClusterConfig config) {
    ObjectNode tree = Json.MAPPER.valueToTree(config);
    return Json.MAPPER.convertValue(
        tree.put("secret", identifyCluster(config)), ClusterConfig.class);
  }

  private Path getPointDirectory() {
    return directory.resolve("points");
  }

  private Path getPointFile(long timeMillis) {
    return getPointDirectory().resolve(POINT_PREFIX + timeMillis);
  }
}
