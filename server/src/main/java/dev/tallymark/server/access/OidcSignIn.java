package dev.tallymark.server.access;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Grant;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a provider's signed tokens, on a thread of its own since it may have to fetch keys. */
public final class OidcSignIn implements SignIn {
  /** No local name has a colon, so nobody at the provider can pass for one. */
  private static final String PREFIX = "oidc:";

  private static final int WAITING = 4_096;
  private static final int FETCH_MILLIS = 3_000;
  private static final int FETCH_BYTES = 256 << 10;

  private final Provider provider;
  private final DefaultResourceRetriever web =
      new DefaultResourceRetriever(FETCH_MILLIS, FETCH_MILLIS, FETCH_BYTES);
  private final Executor thread =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(WAITING),
          Thread.ofPlatform().name("sign-in").daemon().factory());
  private @Nullable DefaultJWTProcessor<SecurityContext> processor;

  public OidcSignIn(Provider provider) {
    this.provider = provider;
  }

  @Override
  public void check(String token, Consumer<Verdict> done) {
    try {
      thread.execute(() -> done.accept(verdict(token)));
    } catch (RejectedExecutionException _) {
      done.accept(new Unavailable("too many are signing in at once"));
    }
  }

  private Verdict verdict(String token) {
    try {
      return bearerOf(processor().process(token, null));
    } catch (RateLimitReachedException _) {
      return new Rejected("it is signed with a key that the provider did not list just now");
    } catch (IOException | KeySourceException e) {
      return new Unavailable("the identity provider's keys cannot be had: " + e.getMessage());
    } catch (ParseException | BadJOSEException | JOSEException | RuntimeException e) {
      return new Rejected(String.valueOf(e.getMessage()));
    }
  }

  private Verdict bearerOf(JWTClaimsSet claims) throws ParseException {
    Object found = claims.getClaims();
    for (String step : provider.rolesClaim().split("\\.", -1)) {
      found = found instanceof Map<?, ?> object ? object.get(step) : null;
    }
    List<?> roles = found instanceof List<?> list ? list : Stream.ofNullable(found).toList();
    boolean admin = roles.contains(provider.adminRole());
    if (!admin && !roles.contains(provider.analystRole())) {
      return new NoRole(
          "Ask for the role `%s` in your token's `%s`."
              .formatted(provider.analystRole(), provider.rolesClaim()));
    }
    return new Known(
        new Bearer(
            PREFIX + claims.getStringClaim(provider.nameClaim()),
            admin ? new Grant.Admin() : new Grant.Analyst(),
            claims.getExpirationTime().toInstant().toEpochMilli()));
  }

  private DefaultJWTProcessor<SecurityContext> processor() throws IOException {
    if (processor == null) {
      JWKSource<SecurityContext> keys =
          JWKSourceBuilder.create(keysAddress().toURL(), web)
              .outageTolerant(TimeUnit.HOURS.toMillis(12))
              .build();
      // Never a shared secret: a public key would serve as one.
      var algorithms = new HashSet<JWSAlgorithm>(JWSAlgorithm.Family.RSA);
      algorithms.addAll(JWSAlgorithm.Family.EC);
      processor = new DefaultJWTProcessor<>();
      processor.setJWSKeySelector(new JWSVerificationKeySelector<>(algorithms, keys));
      processor.setJWSTypeVerifier(
          new DefaultJOSEObjectTypeVerifier<>(
              JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
      processor.setJWTClaimsSetVerifier(
          new DefaultJWTClaimsVerifier<>(
              provider.audience(),
              new JWTClaimsSet.Builder().issuer(provider.issuer().toString()).build(),
              new HashSet<>(List.of("exp", provider.nameClaim()))));
    }
    return processor;
  }

  private URI keysAddress() throws IOException {
    if (provider.keys().isPresent()) {
      return provider.keys().get();
    }
    String base = provider.issuer().toString().replaceFirst("/$", "");
    URI discovery = URI.create(base + "/.well-known/openid-configuration");
    try {
      String document = web.retrieveResource(discovery.toURL()).getContent();
      URI keys = JSONObjectUtils.getURI(JSONObjectUtils.parse(document), "jwks_uri");
      if (keys == null || !Provider.isSafe(keys)) {
        throw new IOException(discovery + " has no `jwks_uri` with https");
      }
      return keys;
    } catch (ParseException e) {
      throw new IOException(discovery + " is not a discovery document", e);
    }
  }
}
