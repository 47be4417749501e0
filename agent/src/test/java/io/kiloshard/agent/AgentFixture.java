package io.kiloshard.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;

/** One agent for a test class, with a new connection and an empty table for each test. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
public abstract class AgentFixture {
  /** Excludes the short lock wait of a batch. */
  public static final String WAITS_FOR_LOCK =
      "wait_event_type = 'Lock' AND query_start < now() - interval '100 ms'";

  public final TestAgent agent = new TestAgent();
  public TestProxy proxy;

  @BeforeEach
  void connectProxy() {
    proxy = agent.connectProxy();
    proxy.catalogVersion = agent.getRuntime().getCatalog().schemaVersion();
    assertThat(proxy.runWrite("DROP TABLE IF EXISTS items")).isEqualTo("DROP TABLE");
    proxy.runWrite("CREATE TABLE items (id int PRIMARY KEY, amount int NOT NULL DEFAULT 0)");
  }

  @AfterEach
  void closeProxy() {
    proxy.close();
  }

  @AfterAll
  void closeAgent() {
    agent.close();
  }

  protected static void runProgram(String... command) throws Exception {
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
  }
}
