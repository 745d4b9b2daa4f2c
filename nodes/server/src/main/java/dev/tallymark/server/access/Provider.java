package dev.tallymark.server.access;

import dev.tallymark.server.config.BadConfig;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/**
 * An OpenID Connect provider whose tokens the tally nodes accept: {@code config/oidc.json}.
 *
 * @param keys where its JSON Web Key Set is. If empty, its discovery document says.
 * @param nameClaim names the person, who owns programs. It must be one that they cannot choose.
 * @param rolesClaim holds a role or a list of them. In any claim, a dot is part of its name or
 *     leads into a nested object.
 * @param groupsClaim holds a group or a list of them
 */
public record Provider(
    URI issuer,
    String audience,
    Optional<URI> keys,
    String nameClaim,
    String rolesClaim,
    String analystRole,
    String adminRole,
    Optional<String> readerRole,
    Optional<String> groupsClaim) {
  public static final String READER_ROLE = "tallymark-reader";
  public static final String GROUPS_CLAIM = "groups";

  /** Throws if it has an address that must not be used. The message does not quote that. */
  public Provider checked() {
    if (!isSafe(issuer) || !keys.stream().allMatch(Provider::isSafe)) {
      throw new BadConfig(
          "The OIDC issuer, and any address of its keys, must be an https address with no user or password in it.");
    }
    return this;
  }

  /** Keys that came in the clear could be anybody's, and a stranger's 503 may quote the address. */
  static boolean isSafe(URI address) {
    boolean local =
        List.of("localhost", "127.0.0.1", "[::1]").contains(String.valueOf(address.getHost()));
    return !String.valueOf(address.getRawAuthority()).contains("@")
        && ("https".equals(address.getScheme()) || ("http".equals(address.getScheme()) && local));
  }
}
