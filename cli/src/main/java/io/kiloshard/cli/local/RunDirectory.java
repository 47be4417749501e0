package io.kiloshard.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kiloshard.core.config.ClusterConfig;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The pid files, stop markers and logs of one host. The commands and the supervisor share all
 * process state through these files, so either works after the other was killed.
 */
public final class RunDirectory {
  /** A JVM can hold a file lock only once, so its threads take this monitor first. */
  private static final Object LAUNCH_MONITOR = new Object();

  private static final ReentrantLock TOPOLOGY_LOCK = new ReentrantLock();

  private static final long MAX_LOG_BYTES = 64 << 20;
  private static final int LOG_TAIL_BYTES = 4096;

  private final Path stateDirectory;
  private final Path logDirectory;

  RunDirectory(ClusterConfig config) {
    stateDirectory = Path.of(config.dataDirectory(), ".run");
    logDirectory = Path.of(config.dataDirectory(), "logs");
  }

  void createDirectories() throws IOException {
    Files.createDirectories(stateDirectory);
    Files.createDirectories(
        logDirectory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** See {@link LocalCluster#lockTopology}. */
  Closeable lockTopology() throws IOException {
    createDirectories();
    TOPOLOGY_LOCK.lock();
    if (TOPOLOGY_LOCK.getHoldCount() > 1) {
      return TOPOLOGY_LOCK::unlock;
    }
    FileChannel lockFile = null;
    try {
      lockFile = FileChannel.open(stateDirectory.resolve("topology.lock"), CREATE, WRITE);
      lockFile.lock();
      FileChannel lockedFile = lockFile;
      return () -> unlockTopology(lockedFile);
    } catch (IOException | RuntimeException e) {
      unlockTopology(lockFile);
      throw e;
    }
  }

  private static void unlockTopology(@Nullable FileChannel lockFile) throws IOException {
    try {
      if (lockFile != null) {
        lockFile.close();
      }
    } finally {
      TOPOLOGY_LOCK.unlock();
    }
  }

  /** Returns the running process recorded under {@code name}. */
  public Optional<ProcessIdentity> findProcess(String name) {
    try {
      List<String> lines = Files.readAllLines(getStateFile(name, "pid"));
      // A power loss can leave the file empty.
      return lines.size() != 3
          ? Optional.empty()
          : Optional.of(
                  new ProcessIdentity(Long.parseLong(lines.get(0)), lines.get(1), lines.get(2)))
              .filter(ProcessIdentity::isAlive);
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns every running process that has a pid file. */
  List<ProcessIdentity> listProcesses() throws IOException {
    List<ProcessIdentity> processes = new ArrayList<>();
    try (var pidFiles = Files.newDirectoryStream(stateDirectory, "*.pid")) {
      for (Path pidFile : pidFiles) {
        findProcess(pidFile.getFileName().toString().replace(".pid", "")).ifPresent(processes::add);
      }
    }
    return processes;
  }

  /** Starts and records a process, unless {@code name} is already running or marked as stopped. */
  Optional<Process> launchProcess(String name, ProcessBuilder builder) throws IOException {
    synchronized (LAUNCH_MONITOR) {
      try (FileChannel lockFile = openLockFile();
          var _ = lockFile.lock()) {
        if (isStopped(name) || findProcess(name).isPresent()) {
          return Optional.empty();
        }
        // On a full disk this fails before a process exists.
        replaceStateFile(name, "pid", "\n");
        Process process =
            builder
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(getLogFile(name).toFile()))
                .start();
        try {
          process.getOutputStream().close();
          recordProcess(name, process.pid());
        } catch (IOException e) {
          // No command could stop a process without a pid file.
          process.destroyForcibly().onExit().join();
          throw e;
        }
        return Optional.of(process);
      }
    }
  }

  /** After this returns, no process is launched for {@code name} until {@link #allowLaunch}. */
  void markStopped(String name) throws IOException {
    synchronized (LAUNCH_MONITOR) {
      try (FileChannel lockFile = openLockFile();
          var _ = lockFile.lock()) {
        Files.writeString(getStateFile(name, "stopped"), "");
      }
    }
  }

  void allowLaunch(String name) throws IOException {
    Files.deleteIfExists(getStateFile(name, "failures"));
    Files.deleteIfExists(getStateFile(name, "stopped"));
  }

  public boolean isStopped(String name) {
    return Files.exists(getStateFile(name, "stopped"));
  }

  /**
   * Logs {@code cause} and records that {@code name} has failed {@code failureCount} times in a
   * row.
   */
  void recordFailure(String name, int failureCount, String cause) throws IOException {
    Files.writeString(getLogFile(name), cause + "\n", CREATE, APPEND);
    replaceStateFile(name, "failures", Integer.toString(failureCount));
  }

  int getFailureCount(String name) throws IOException {
    try {
      return Integer.parseInt(Files.readString(getStateFile(name, "failures")));
    } catch (NoSuchFileException e) {
      return 0;
    }
  }

  public Path getLogFile(String name) {
    return logDirectory.resolve(name + ".log");
  }

  public String readLogTail(String name) throws IOException {
    try (InputStream input = Files.newInputStream(getLogFile(name))) {
      input.skipNBytes(Math.max(0, Files.size(getLogFile(name)) - LOG_TAIL_BYTES));
      return new String(input.readNBytes(LOG_TAIL_BYTES), UTF_8).stripTrailing();
    } catch (NoSuchFileException e) {
      return "";
    }
  }

  /** Copies each oversized log to NAME.log.1 and truncates it, since its writer keeps it open. */
  void rotateLogs() throws IOException {
    try (var logFiles = Files.newDirectoryStream(logDirectory, "*.log")) {
      for (Path logFile : logFiles) {
        if (Files.size(logFile) > MAX_LOG_BYTES) {
          Files.copy(
              logFile,
              logFile.resolveSibling(logFile.getFileName() + ".1"),
              StandardCopyOption.REPLACE_EXISTING);
          Files.writeString(logFile, "");
        }
      }
    }
  }

  private void recordProcess(String name, long pid) throws IOException {
    Optional<ProcessIdentity> identity = ProcessIdentity.findProcess(pid);
    if (identity.isPresent()) {
      replaceStateFile(
          name,
          "pid",
          pid + "\n" + identity.get().startTicks() + "\n" + identity.get().bootId() + "\n");
    }
  }

  private void replaceStateFile(String name, String extension, String content) throws IOException {
    Path temporaryFile = Files.writeString(getStateFile(name, extension + ".tmp"), content);
    Files.move(temporaryFile, getStateFile(name, extension), StandardCopyOption.ATOMIC_MOVE);
  }

  private FileChannel openLockFile() throws IOException {
    return FileChannel.open(stateDirectory.resolve("launch.lock"), CREATE, WRITE);
  }

  private Path getStateFile(String name, String extension) {
    return stateDirectory.resolve(name + "." + extension);
  }
}
