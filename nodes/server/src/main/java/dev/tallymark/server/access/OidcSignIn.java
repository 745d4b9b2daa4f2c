package dev.tallymark.server.access;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.BadJWSException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Grant;
import dev.tallymark.node.fleet.Groups;
import java.text.ParseException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks a provider's signed tokens, on a thread of its own. A token whose key is not at hand waits
 * for the provider's next reply, and holds no other token up. Only that reply can reject it.
 */
public final class OidcSignIn implements SignIn {
  /** No local name has a colon, so nobody at the provider can pass for one. */
  private static final String PREFIX = "oidc:";

  private static final int WAITING = 4_096;
  private static final int CHARS_AWAITING_KEYS = 4 << 20;
  private static final Verdict CROWDED = new Unavailable("too many are signing in at once");

  /** Never a shared secret: a public key would serve as one. */
  private static final Set<JWSAlgorithm> ALGORITHMS =
      Stream.concat(JWSAlgorithm.Family.RSA.stream(), JWSAlgorithm.Family.EC.stream())
          .collect(Collectors.toSet());

  /** These claims are lists with spaces between their items (RFC 8693). */
  private static final Set<String> SCOPE_CLAIMS = Set.of("scope", "scp");

  private final Provider provider;
  private final ProviderKeys keys;
  private final Semaphore roomToAwaitKeys = new Semaphore(CHARS_AWAITING_KEYS);
  private final Executor thread =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(WAITING),
          Thread.ofPlatform().name("sign-in").daemon().factory());

  public OidcSignIn(Provider provider) {
    this(provider, System::nanoTime);
  }

  OidcSignIn(Provider provider, LongSupplier nanoTime) {
    this.provider = provider;
    keys = new ProviderKeys(provider, nanoTime);
  }

  @Override
  public void check(String token, Consumer<Verdict> done) {
    try {
      thread.execute(
          () -> verdict(token, keys.atHand()).ifPresentOrElse(done, () -> awaitKeys(token, done)));
    } catch (RejectedExecutionException _) {
      done.accept(CROWDED);
    }
  }

  private void awaitKeys(String token, Consumer<Verdict> done) {
    if (!roomToAwaitKeys.tryAcquire(token.length())) {
      done.accept(CROWDED);
      return;
    }
    var _ =
        keys.fetch()
            .thenAccept(
                fetched -> {
                  roomToAwaitKeys.release(token.length());
                  done.accept(verdict(token, fetched.keys()).orElseGet(() -> withNoKey(fetched)));
                });
  }

  private static Verdict withNoKey(ProviderKeys.Fetched fetched) {
    return fetched.outage().isPresent()
        ? new Unavailable("the identity provider's keys cannot be had: " + fetched.outage().get())
        : new Rejected("it is signed with a key that the provider does not list");
  }

  /** Empty if none of these is the token's key. */
  private Optional<Verdict> verdict(String token, JWKSet known) {
    try {
      SignedJWT signed = SignedJWT.parse(token);
      if (!ALGORITHMS.contains(signed.getHeader().getAlgorithm())) {
        return Optional.of(new Rejected("it is not signed with an RSA or EC key"));
      }
      var selector =
          new JWSVerificationKeySelector<SecurityContext>(ALGORITHMS, new ImmutableJWKSet<>(known));
      return selector.selectJWSKeys(signed.getHeader(), null).isEmpty()
          ? Optional.empty()
          : verifiedClaims(signed, selector).map(this::bearerOf);
    } catch (ParseException | BadJOSEException | JOSEException | RuntimeException e) {
      return Optional.of(new Rejected(String.valueOf(e.getMessage())));
    }
  }

  /** Empty if the token does not name its key, and none of the selector's fits. */
  private Optional<JWTClaimsSet> verifiedClaims(
      SignedJWT token, JWSVerificationKeySelector<SecurityContext> selector)
      throws BadJOSEException, JOSEException {
    var processor = new DefaultJWTProcessor<SecurityContext>();
    processor.setJWSKeySelector(selector);
    // A type may be written with or without `application/` (RFC 7515), or be left out.
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("application/jwt"),
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            provider.audience(),
            new JWTClaimsSet.Builder().issuer(provider.issuer().toString()).build(),
            new HashSet<>(List.of("exp"))));
    try {
      return Optional.of(processor.process(token, null));
    } catch (BadJWSException e) {
      if (token.getHeader().getKeyID() == null) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private Verdict bearerOf(JWTClaimsSet claims) {
    if (!(claim(claims.getClaims(), provider.nameClaim()).orElse(null) instanceof String name)
        || name.isEmpty()) {
      return new Rejected("its `" + provider.nameClaim() + "` names nobody");
    }
    List<String> roles = strings(claims, provider.rolesClaim());
    String readerRole = provider.readerRole().orElse(Provider.READER_ROLE);
    Grant grant;
    if (roles.contains(provider.adminRole())) {
      grant = new Grant.Admin();
    } else if (roles.contains(provider.analystRole())) {
      grant = new Grant.Analyst();
    } else if (roles.contains(readerRole)) {
      grant = new Grant.Reader();
    } else {
      return new NoRole(
          "Ask for the role `%s` in your token's `%s`, or for `%s` if you only read."
              .formatted(provider.analystRole(), provider.rolesClaim(), readerRole));
    }
    return new Known(
        new Bearer(
            PREFIX + name,
            grant,
            claims.getExpirationTime().toInstant().toEpochMilli(),
            Groups.of(strings(claims, provider.groupsClaim().orElse(Provider.GROUPS_CLAIM)))));
  }

  private static List<String> strings(JWTClaimsSet claims, String path) {
    List<?> values =
        switch (claim(claims.getClaims(), path).orElse(List.of())) {
          case List<?> list -> list;
          case String scopes when SCOPE_CLAIMS.contains(path) -> List.of(scopes.split(" ", -1));
          case Object one -> List.of(one);
        };
    return values.stream().filter(String.class::isInstance).map(String.class::cast).toList();
  }

  /** A dot is part of a claim's name, as in a URL, or else leads into a nested object. */
  private static Optional<Object> claim(Map<?, ?> object, String path) {
    Optional<Object> found = Optional.ofNullable(object.get(path));
    for (int dot = path.indexOf('.');
        dot >= 0 && found.isEmpty();
        dot = path.indexOf('.', dot + 1)) {
      if (object.get(path.substring(0, dot)) instanceof Map<?, ?> nested) {
        found = claim(nested, path.substring(dot + 1));
      }
    }
    return found;
  }
}
