package dev.tallymark.cli.fleet;

import dev.tallymark.server.access.Provider;
import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.net.URI;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The identity provider whose bearer tokens the tally nodes accept, beside the fleet's own. */
final class OidcOptions {
  // Lets people sign in with their provider's tokens, so that the admin need not issue any. It is
  // off because it needs a provider, whose tokens cannot be revoked here. Turn it on if you have
  // one that issues short-lived tokens (docs/security.md). The gain was not measured, and no
  // journal entry covers this switch.
  @Option(
      names = "--oidc-issuer",
      paramLabel = "URL",
      description = "Accepts bearer tokens from this OpenID Connect provider.")
  private @Nullable URI issuer;

  @Option(
      names = "--oidc-audience",
      paramLabel = "NAME",
      description = "What their `aud` must have (default: tallymark).")
  private String audience = "tallymark";

  @Option(
      names = "--oidc-roles-claim",
      paramLabel = "CLAIM",
      description =
          "Where they have `tallymark-reader`, `tallymark-analyst` or `tallymark-admin` (default: roles).")
  private String rolesClaim = "roles";

  @Option(
      names = "--oidc-groups-claim",
      paramLabel = "CLAIM",
      description = "Where they have the person's groups (default: groups).")
  private String groupsClaim = Provider.GROUPS_CLAIM;

  void write(FleetDir dir) throws IOException {
    if (issuer == null) {
      return;
    }
    FleetDir.writeJson(
        dir.providerFile(),
        new Provider(
                issuer,
                audience,
                Optional.empty(),
                "sub",
                rolesClaim,
                "tallymark-analyst",
                "tallymark-admin",
                Optional.of(Provider.READER_ROLE),
                Optional.of(groupsClaim))
            .checked());
  }
}
