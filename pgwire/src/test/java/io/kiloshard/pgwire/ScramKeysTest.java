package io.kiloshard.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.testing.TestPostgres;
import java.sql.Connection;
import java.sql.ResultSet;
import java.util.Base64;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

class ScramKeysTest {
  @Test
  void derivesTheKeysThatPostgresStores() throws Exception {
    // Plain, normalized, mapped to nothing, mapped to a space, and rejected by SASLprep.
    List<String> passwords =
        List.of("secret", "\u2168", "love\u2764\ufe0f", "a\u1680b", "\u2168\ud83d\ude00");
    try (TestPostgres server = TestPostgres.start();
        Connection connection = server.openConnection();
        var statement = connection.createStatement()) {
      statement.execute("CREATE ROLE client");
      for (String password : passwords) {
        statement.execute("ALTER ROLE client PASSWORD '" + password + "'");
        ResultSet row =
            statement.executeQuery("SELECT rolpassword FROM pg_authid WHERE rolname = 'client'");
        row.next();
        // The mechanism, iteration count, salt, stored key and server key.
        String[] verifier = row.getString(1).split("[$:]", -1);
        Mac expected = Mac.getInstance("HmacSHA256");
        expected.init(new SecretKeySpec(Base64.getDecoder().decode(verifier[4]), "HmacSHA256"));

        ScramKeys keys =
            ScramKeys.deriveKeys(
                password, Base64.getDecoder().decode(verifier[2]), Integer.parseInt(verifier[1]));

        assertThat(keys.computeServerSignature("transcript"))
            .as(password)
            .isEqualTo(expected.doFinal("transcript".getBytes(UTF_8)));
      }
    }
  }
}
