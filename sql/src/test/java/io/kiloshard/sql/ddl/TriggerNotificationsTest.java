package io.kiloshard.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TriggerNotificationsTest {
  @Test
  void replacesCallsAndCommands() {
    String rewritten =
        TriggerNotifications.rewriteBody(
            "BEGIN NOTIFY \"A\", 'b'; PERFORM pg_catalog.PG_NOTIFY(x, y); NOTIFY C; END");

    assertThat(rewritten)
        .isEqualTo(
            "BEGIN PERFORM kiloshard.queue_notification('A', 'b'); PERFORM kiloshard.queue_notification(x, y);"
                + " PERFORM kiloshard.queue_notification('c', ''); END");
    assertThat(TriggerNotifications.isCalledBy(rewritten)).isTrue();
    assertThat(TriggerNotifications.rewriteBody(rewritten)).isEqualTo(rewritten);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DECLARE a int; notify text; BEGIN END",
        "BEGIN a = CASE WHEN b THEN notify END; END",
        "BEGIN PERFORM other.pg_notify(a, b), NEW.notify c; END",
        "BEGIN RAISE 'pg_notify(a, b); kiloshard.queue_notification(a, b)'; END"
      })
  void keepsOtherUsesOfTheNames(String body) {
    assertThat(TriggerNotifications.rewriteBody(body)).isEqualTo(body);
    assertThat(TriggerNotifications.isCalledBy(body)).isFalse();
  }

  @Test
  void rewritesOnlyTriggerFunctions() {
    String template = "CREATE FUNCTION f() RETURNS %s AS $$PERFORM pg_notify(a, b)$$";
    assertThat(TriggerNotifications.rewriteFunction(template.formatted("pg_catalog.trigger")))
        .endsWith("AS 'PERFORM kiloshard.queue_notification(a, b)'");
    assertThat(TriggerNotifications.rewriteFunction(template.formatted("void")))
        .isEqualTo(template.formatted("void"));
  }
}
