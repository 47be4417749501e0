package io.kiloshard.core.config;

import static io.kiloshard.core.config.ConfigException.checkPresent;
import static io.kiloshard.core.config.ConfigException.checkValue;

/** A user that clients authenticate as at a proxy. */
public record UserConfig(String name, String password, AccessLevel access) {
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
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return name + " (" + access + ")";
  }
}
