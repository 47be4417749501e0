package io.kiloshard.core.config;

import static io.kiloshard.core.config.ConfigException.checkPresent;
import static io.kiloshard.core.config.ConfigException.checkValue;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A user that clients authenticate as at a proxy.
 *
 * @param previousPassword also accepted, while clients change to {@code password}
 */
public record UserConfig(
    String name, String password, AccessLevel access, @Nullable String previousPassword) {
  public UserConfig {
    checkPresent(name, "name");
    checkPresent(password, "password");
    checkPresent(access, "access");
    checkValue(
        name.matches("(?!pg_|kiloshard_|postgres$|public$|none$)[a-z_][a-z0-9_]{0,62}"),
        "name",
        "user name '"
            + name
            + "' must be a lower-case identifier other than pg_*, kiloshard_*,"
            + " postgres, public and none");
    checkValue(
        !name.equals("kiloshard") || access == AccessLevel.MIGRATION,
        "access",
        "user kiloshard owns all tables, so its access must be migration");
    checkValue(!password.isEmpty(), "password", "password must not be empty");
    checkValue(
        !"".equals(previousPassword), "previous_password", "previous_password must not be empty");
  }

  public UserConfig(String name, String password, AccessLevel access) {
    this(name, password, access, null);
  }

  public List<String> listPasswords() {
    return previousPassword == null ? List.of(password) : List.of(password, previousPassword);
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return name + " (" + access + ")";
  }
}
