package io.kiloshard.core.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.security.auth.module.UnixSystem;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.routing.Address;
import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Runs the programs of a PostgreSQL installation. PostgreSQL does not run as root, so under root
 * they run as the unprivileged account "postgres", or "nobody" if that does not exist.
 */
public final class PostgresInstallation {
  public static final int MIN_MAJOR_VERSION = 15;

  private static final int MAX_PROBED_MAJOR_VERSION = 30;
  private static final String DIRECTORY_VARIABLE = "KILOSHARD_POSTGRES_BIN";
  private static final String VERSION_FILE_NAME = "PG_VERSION";
  private static final Pattern MAJOR_VERSION = Pattern.compile("(?:^|\\(PostgreSQL\\) )(\\d{1,3})");
  private static final boolean IS_ROOT = new UnixSystem().getUid() == 0;

  private final Path binaryDirectory;
  private final String account;

  private PostgresInstallation(Path binaryDirectory, String account) {
    this.binaryDirectory = binaryDirectory;
    this.account = account;
  }

  /** Uses the first of KILOSHARD_POSTGRES_BIN, else the newest distribution package, else PATH. */
  public static PostgresInstallation findInstallation() throws IOException {
    for (Path directory : listCandidateDirectories()) {
      if (hasPrograms(directory)) {
        return openInstallation(directory);
      }
    }
    throw new IOException(
        "initdb was not found; install PostgreSQL %d or newer, or set %s to its bin directory"
            .formatted(MIN_MAJOR_VERSION, DIRECTORY_VARIABLE));
  }

  /** Returns the first installation of the version with which {@code dataDirectory} was created. */
  public static PostgresInstallation findInstallation(Path dataDirectory) throws IOException {
    int majorVersion = readDataVersion(dataDirectory);
    for (Path directory : listCandidateDirectories()) {
      if (hasPrograms(directory)
          && openInstallation(directory).readMajorVersion() == majorVersion) {
        return openInstallation(directory);
      }
    }
    throw findInstallation().createVersionError(dataDirectory, DIRECTORY_VARIABLE);
  }

  /**
   * Returns the installation in the node's {@code postgres_bin}, else one with the version of the
   * shard's data on this host. Throws if it cannot open that data.
   */
  public static PostgresInstallation findInstallation(ClusterConfig config, NodeConfig node)
      throws IOException {
    Optional<Path> dataDirectory =
        Stream.concat(Stream.of(node), config.getShardNodes(node.getShardName()).stream())
            .map(member -> config.getNodeDirectory(member.name()))
            .filter(PostgresInstallation::isDataDirectory)
            .findFirst();
    if (node.postgresBin() == null) {
      return dataDirectory.isEmpty() ? findInstallation() : findInstallation(dataDirectory.get());
    }
    PostgresInstallation installation = openInstallation(Path.of(node.postgresBin()));
    if (dataDirectory.isPresent()
        && readDataVersion(dataDirectory.get()) != installation.readMajorVersion()) {
      throw installation.createVersionError(dataDirectory.get(), "postgres_bin of " + node.name());
    }
    return installation;
  }

  /** Returns the installation whose client programs can copy {@code server}. */
  public static PostgresInstallation findInstallation(ClusterConfig config, Address server)
      throws IOException {
    for (NodeConfig node : config.getNodes(Role.SHARD)) {
      if (new Address(node.host(), node.port()).equals(server)) {
        return findInstallation(config, node);
      }
    }
    return findInstallation();
  }

  public static PostgresInstallation openInstallation(Path directory) throws IOException {
    if (!hasPrograms(directory)) {
      throw new IOException(directory + " is not a bin directory of PostgreSQL: it has no initdb");
    }
    return new PostgresInstallation(directory.toAbsolutePath().normalize(), findAccount());
  }

  public static boolean isDataDirectory(Path directory) {
    return Files.exists(directory.resolve(VERSION_FILE_NAME));
  }

  /** Returns the major version that has created {@code dataDirectory}. */
  public static int readDataVersion(Path dataDirectory) throws IOException {
    return parseMajorVersion(Files.readString(dataDirectory.resolve(VERSION_FILE_NAME)));
  }

  public int readMajorVersion() throws IOException {
    var builder = new ProcessBuilder(getProgram("postgres").toString(), "--version");
    return parseMajorVersion(runToCompletion(builder, ""));
  }

  private static int parseMajorVersion(String text) throws IOException {
    Matcher version = MAJOR_VERSION.matcher(text);
    if (!version.find()) {
      throw new IOException("'" + text.strip() + "' is not a version of PostgreSQL");
    }
    return Integer.parseInt(version.group(1));
  }

  private IOException createVersionError(Path dataDirectory, String parameter) throws IOException {
    return new IOException(
        ("%s has data of PostgreSQL %2$d, but the programs in %3$s have version %4$d; set %5$s to"
                + " the bin directory of version %2$d. 'kiloshard upgrade-postgresql' changes the major version")
            .formatted(
                dataDirectory,
                readDataVersion(dataDirectory),
                binaryDirectory,
                readMajorVersion(),
                parameter));
  }

  private static boolean hasPrograms(Path directory) {
    return Files.isExecutable(directory.resolve("initdb"));
  }

  public Path getBinaryDirectory() {
    return binaryDirectory;
  }

  public Path getProgram(String name) {
    return binaryDirectory.resolve(name);
  }

  /** Creates {@code directory} with mode 0700, owned by the account that runs PostgreSQL. */
  public void createPrivateDirectory(Path directory) throws IOException {
    Files.createDirectories(directory);
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    transferOwnership(directory);
  }

  /** Makes the account that runs PostgreSQL the owner of {@code path}. */
  public void transferOwnership(Path path) throws IOException {
    if (IS_ROOT) {
      Files.setOwner(path, lookUpAccount());
    }
  }

  private UserPrincipal lookUpAccount() throws IOException {
    return FileSystems.getDefault().getUserPrincipalLookupService().lookupPrincipalByName(account);
  }

  /** Atomically writes a file that only the account that runs PostgreSQL can read. */
  public void writePrivateFile(Path file, String content) throws IOException {
    writePrivateFile(file, content.getBytes(StandardCharsets.UTF_8));
  }

  public void writePrivateFile(Path file, byte[] content) throws IOException {
    DurableFiles.writeAtomically(file, content, IS_ROOT ? lookUpAccount() : null);
  }

  /** Runs initdb with SCRAM authentication, UTF8 and the C collation, without fsync. */
  public void initializeDirectory(
      Path dataDirectory, String superuser, String password, int walSegmentMegabytes)
      throws IOException {
    createPrivateDirectory(dataDirectory);
    Path passwordFile = Files.createTempFile(Path.of("/tmp"), "kiloshard", ".password");
    try {
      Files.writeString(passwordFile, password);
      transferOwnership(passwordFile);
      runToCompletion(
          createProcess(
              "initdb",
              dataDirectory,
              "--username=" + superuser,
              "--pwfile=" + passwordFile,
              "--auth=scram-sha-256",
              "--encoding=UTF8",
              "--locale=C",
              "--no-sync",
              "--wal-segsize=" + walSegmentMegabytes),
          "");
    } finally {
      Files.delete(passwordFile);
    }
  }

  /**
   * Runs each line of {@code sql} in database "template1" of a stopped server, without fsync. The
   * control file records {@code maxConnections}, and PostgreSQL refuses recovery with fewer.
   */
  public void executeOffline(Path dataDirectory, int maxConnections, String sql)
      throws IOException {
    runToCompletion(
        createProcess(
            "postgres",
            dataDirectory,
            "--single",
            "-F",
            "-c",
            "exit_on_error=on",
            "-c",
            "max_connections=" + maxConnections,
            "template1"),
        sql + "\n");
  }

  /**
   * Prepares {@code program} with PGDATA set to {@code dataDirectory}, which must exist. The
   * started process is the program itself, so it receives signals directly.
   */
  public ProcessBuilder createProcess(String program, Path dataDirectory, String... arguments)
      throws IOException {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      String script =
          "exec 9<\"$1\"; shift; exec setpriv --reuid \"$0\" --regid \"$(id -g \"$0\")\" --init-groups \"$@\"";
      command.addAll(
          List.of("sh", "-c", script, account, dataDirectory.toAbsolutePath().toString()));
    }
    command.add(getProgram(program).toString());
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).directory(new File("/"));
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    // libpq fails if it cannot search $HOME for a client certificate.
    builder.environment().put("HOME", "/");
    builder.environment().put("PGDATA", getProcessPath(dataDirectory));
    return builder;
  }

  /**
   * Returns the path of {@code dataDirectory} for a process from {@link #createProcess}. Below an
   * ancestor that only root can search, such as /root, it is the inherited descriptor 9, so that no
   * ancestor's mode has to change.
   */
  public String getProcessPath(Path dataDirectory) throws IOException {
    Path realPath = dataDirectory.toRealPath();
    for (Path parent = realPath.getParent();
        IS_ROOT && parent != null;
        parent = parent.getParent()) {
      if (!Files.getPosixFilePermissions(parent).contains(PosixFilePermission.OTHERS_EXECUTE)) {
        return "/proc/self/fd/9";
      }
    }
    return realPath.toString();
  }

  /** Runs a process with {@code input} and returns its output, or throws if it fails. */
  public static String runToCompletion(ProcessBuilder builder, String input) throws IOException {
    Process process = builder.redirectErrorStream(true).start();
    try {
      try (var stream = process.getOutputStream()) {
        stream.write(input.getBytes(UTF_8));
      }
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.waitFor() != 0) {
        throw new IOException(
            "%s exited with code %d: %s"
                .formatted(builder.command(), process.exitValue(), output.strip()));
      }
      return output;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while running " + builder.command());
    } finally {
      process.destroy();
    }
  }

  private static List<Path> listCandidateDirectories() {
    String configured = System.getenv(DIRECTORY_VARIABLE);
    if (configured != null && !configured.isEmpty()) {
      return splitSearchPath(configured);
    }
    List<Path> directories = new ArrayList<>();
    for (int major = MAX_PROBED_MAJOR_VERSION; major >= MIN_MAJOR_VERSION; major--) {
      directories.add(Path.of("/usr/lib/postgresql/" + major + "/bin"));
      directories.add(Path.of("/usr/pgsql-" + major + "/bin"));
    }
    directories.addAll(splitSearchPath(System.getenv().getOrDefault("PATH", "")));
    return directories;
  }

  private static List<Path> splitSearchPath(String text) {
    return Pattern.compile(":").splitAsStream(text).map(Path::of).toList();
  }

  private static String findAccount() throws IOException {
    boolean hasPostgresAccount =
        IS_ROOT
            && Files.readAllLines(Path.of("/etc/passwd")).stream()
                .anyMatch(line -> line.startsWith("postgres:"));
    return hasPostgresAccount ? "postgres" : "nobody";
  }
}
