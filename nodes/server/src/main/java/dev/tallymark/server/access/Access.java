package dev.tallymark.server.access;

import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Optional;

/** How a node knows its callers beyond the catalog's tokens, and where it notes what they do. */
public record Access(Optional<SignIn> signIn, AuditLog audit) {
  /** People sign in at tally nodes only, so a depot loads none of that. */
  public static Access of(FleetDir dir, Endpoint node) throws IOException {
    return new Access(
        node.depot().isEmpty() && Files.exists(dir.providerFile())
            ? Optional.of(
                new OidcSignIn(FleetDir.read(dir.providerFile(), Provider.class).checked()))
            : Optional.empty(),
        new AuditLog(dir.auditLog(node.name())));
  }
}
