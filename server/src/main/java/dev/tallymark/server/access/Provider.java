package dev.tallymark.server.access;

import java.net.URI;
import java.util.List;
import java.util.Optional;

/**
 * An OpenID Connect provider whose tokens the tally nodes accept: {@code config/oidc.json}.
 *
 * @param keys where its JSON Web Key Set is. If empty, its discovery document says.
 * @param nameClaim names the person, who owns programs. It must be one that they cannot choose.
 * @param rolesClaim holds a role or a list of them. Dots lead into nested objects.
 */
public record Provider(
    URI issuer,
    String audience,
    Optional<URI> keys,
    String nameClaim,
    String rolesClaim,
    String analystRole,
    String adminRole) {
  /** Keys that came in the clear could be anybody's. */
  public static boolean isSafe(URI address) {
    return "https".equals(address.getScheme())
        || ("http".equals(address.getScheme())
            && List.of("localhost", "127.0.0.1").contains(String.valueOf(address.getHost())));
  }
}
