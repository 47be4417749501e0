package io.kiloshard.core.config;

import static io.kiloshard.core.config.ConfigException.checkPresent;
import static io.kiloshard.core.config.ConfigException.checkValue;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A user that clients authenticate as at a proxy.
 *
 * @param previousPassword also accepted, while clients change to {@code password}
 */
public record UserConfig(
    String name, String password, AccessLevel access, @Nullable String previousPassword) {
  private static final String WRITER_ROLE_PREFIX = "kiloshard_writer_";
  private static final int MAX_ROLE_NAME_LENGTH = 63;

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

  /**
   * Returns the role that holds the write privileges which an import gives to {@code userName}. The
   * user is a member only while its access is {@code application}.
   */
  public static String getWriterRole(String userName) {
    String role = WRITER_ROLE_PREFIX + userName;
    // No user name contains '$', and PostgreSQL would truncate a longer identifier.
    return role.length() <= MAX_ROLE_NAME_LENGTH
        ? role
        : WRITER_ROLE_PREFIX + "$" + UUID.nameUUIDFromBytes(userName.getBytes(UTF_8));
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
