package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.server.access.SignIn;
import dev.tallymark.server.config.Tokens;
import dev.tallymark.server.host.CatalogWatch;
import dev.tallymark.server.host.Supervisor;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Finds out whom a request's token stands for. A token gets 401 only when it is known to be
 * invalid. While this node cannot tell, it gets 503, which tells a scanner to try again.
 */
final class Identities {
  /** A caller whose token was valid when the request began. */
  final class Identity {
    private final Bearer bearer;

    /** Empty for a sign-in, which the catalog does not hold. */
    private final Optional<String> hash;

    private Identity(Bearer bearer, Optional<String> hash) {
      this.bearer = bearer;
      this.hash = hash;
    }

    Bearer bearer() {
      return bearer;
    }

    Change.Caller asCaller() {
      return new Change.Caller(bearer.name(), bearer.isAdmin(), hash);
    }

    /** Throws if the token has expired or been revoked by now. */
    void requireValid() {
      if (bearer.expires() <= System.currentTimeMillis()) {
        throw invalid("The token has expired. Ask for a new one.");
      }
      if (hash.isPresent() && lookUp(hash.get()).isEmpty()) {
        throw invalid("The token has been revoked.");
      }
    }
  }

  private static final String SCHEME = "Bearer ";
  private static final String CHALLENGE = "WWW-Authenticate";
  private static final int MAX_INVALID_KEPT = 256;

  private final Supervisor<?> supervisor;
  private final CatalogWatch catalog;
  private final Optional<SignIn> signIn;

  /** Hashes that the catalog has denied, so that a client which keeps trying costs it nothing. */
  private final LinkedHashSet<String> denied = new LinkedHashSet<>();

  Identities(Supervisor<?> supervisor, Optional<SignIn> signIn) {
    this.supervisor = supervisor;
    this.signIn = signIn;
    catalog = supervisor.catalog();
  }

  /** Calls back, or else refuses the exchange. {@code advice} says which token it takes. */
  void identify(Exchange exchange, String advice, Consumer<Identity> then) {
    String token =
        token(exchange).orElseThrow(() -> new Problem(401, advice).header(CHALLENGE, "Bearer"));
    // Our own tokens have no dots, and a provider's have two.
    if (token.contains(".")) {
      SignIn provider = signIn.orElseThrow(() -> invalid(advice));
      exchange.<SignIn.Verdict>hold(
          done -> provider.check(token, done),
          verdict -> then.accept(new Identity(bearerOf(verdict), Optional.empty())));
    } else if (catalog.isStarting()) {
      exchange.<Boolean>hold(
          done -> catalog.afterStart(() -> done.accept(true)),
          _ -> identifyOwn(exchange, Tokens.hash(token), advice, then));
    } else {
      identifyOwn(exchange, Tokens.hash(token), advice, then);
    }
  }

  private void identifyOwn(Exchange exchange, String hash, String advice, Consumer<Identity> then) {
    Optional<Bearer> known = lookUp(hash);
    if (known.isPresent()) {
      then.accept(new Identity(known.get(), Optional.of(hash)));
    } else if (denied.contains(hash)) {
      throw invalid(advice);
    } else {
      // It may have been issued since this node last heard from the catalog.
      exchange.<Boolean>hold(
          catalog::refresh,
          fresh -> {
            Bearer bearer = lookUp(hash).orElseThrow(() -> unknown(hash, fresh, advice));
            then.accept(new Identity(bearer, Optional.of(hash)));
          });
    }
  }

  private Problem unknown(String hash, boolean fresh, String advice) {
    if (supervisor.running().isEmpty()) {
      return Problem.unavailable(supervisor.whyNot());
    }
    if (!fresh) {
      return Problem.unavailable(
          "it does not know this token, and cannot reach the catalog to be sure");
    }
    if (!catalog.listsThisNode()) {
      return Problem.unavailable("the catalog does not list this node yet");
    }
    denied.add(hash);
    if (denied.size() > MAX_INVALID_KEPT) {
      denied.removeFirst();
    }
    return invalid(advice);
  }

  private Optional<Bearer> lookUp(String hash) {
    return catalog.fleet().map(fleet -> fleet.tokens().get(hash));
  }

  private static Bearer bearerOf(SignIn.Verdict verdict) {
    return switch (verdict) {
      case SignIn.Known(Bearer bearer) -> bearer;
      case SignIn.Rejected(String why) -> throw invalid("Sign in again. The token fails: " + why);
      case SignIn.NoRole(String advice) ->
          throw new Problem(403, advice).header(CHALLENGE, "Bearer error=\"insufficient_scope\"");
      case SignIn.Unavailable(String why) -> throw Problem.unavailable(why);
    };
  }

  private static Optional<String> token(Exchange exchange) {
    return exchange
        .header("Authorization")
        .filter(header -> header.regionMatches(true, 0, SCHEME, 0, SCHEME.length()))
        .map(header -> header.substring(SCHEME.length()).strip());
  }

  private static Problem invalid(String detail) {
    return new Problem(401, detail).header(CHALLENGE, "Bearer error=\"invalid_token\"");
  }
}
