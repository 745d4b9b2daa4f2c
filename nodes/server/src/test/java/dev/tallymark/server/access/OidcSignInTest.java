package dev.tallymark.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import dev.tallymark.server.config.BadConfig;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens as the standards allow them, from a provider on loopback that rotates keys and fails. */
class OidcSignInTest {
  private static final List<String> ANALYST = List.of("analyst");

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final String issuer = "http://127.0.0.1:" + server.getAddress().getPort() + "/";
  private final AtomicLong nanos = new AtomicLong();
  private volatile ECKey key = newKey("first");
  private volatile String otherKeys = "";
  private volatile boolean down;
  private OidcSignIn signIn = signIn(issuer, "roles");

  OidcSignInTest() throws Exception {
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String body =
                exchange.getRequestURI().getPath().equals("/keys")
                    ? "{\"keys\": [%s%s]}".formatted(otherKeys, key.toPublicJWK())
                    : "{\"issuer\": \"%s\", \"jwks_uri\": \"%skeys\"}".formatted(issuer, issuer);
            exchange.sendResponseHeaders(down ? 503 : 200, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
          }
        });
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"JWT", "application/jwt", "at+jwt", "application/at+jwt", "at+JWT"})
  void everySpellingOfAnAccessTokensTypeIsAccepted(String type) throws Exception {
    assertThat(check(key, type, "roles", ANALYST)).isInstanceOf(SignIn.Known.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'kty': 'EC', 'crv': 'BP-256', 'x': 'AQ', 'y': 'AQ'}",
        "{'kty': 'OKP', 'crv': 'Ed41417', 'x': 'AQ'}",
        "{'kty': 'RSA', 'e': 'AQAB'}",
        "{'kty': 'AKP'}",
        "{}"
      })
  void aKeyThatCannotBeReadLocksNobodyOut(String foreign) throws Exception {
    otherKeys = foreign.replace('\'', '"') + ",";
    assertThat(check(key)).isInstanceOf(SignIn.Known.class);
    assertThat(check(newKey("unlisted"))).isInstanceOf(SignIn.Rejected.class);
  }

  @Test
  void aTokenOfAnotherTypeIsNot() throws Exception {
    assertThat(check(key, "logout+jwt", "roles", ANALYST)).isInstanceOf(SignIn.Rejected.class);
  }

  @Test
  void rolesAreFoundUnderAUrlInNestedObjectsAndAmongScopes() throws Exception {
    String url = "https://northgate.example/roles";
    signIn = signIn(issuer, url);
    assertThat(check(key, "JWT", url, ANALYST)).isInstanceOf(SignIn.Known.class);
    assertThat(check(key)).isInstanceOf(SignIn.NoRole.class);

    signIn = signIn(issuer, "access.tallymark.example.roles");
    assertThat(check(key, "JWT", "access", Map.of("tallymark.example", Map.of("roles", ANALYST))))
        .isInstanceOf(SignIn.Known.class);

    signIn = signIn(issuer, "scope");
    assertThat(check(key, "JWT", "scope", "openid analyst")).isInstanceOf(SignIn.Known.class);
  }

  @Test
  void aRoleWithASpaceInItsNameIsOneRole() throws Exception {
    assertThat(check(key, "JWT", "roles", "former admin")).isInstanceOf(SignIn.NoRole.class);
  }

  @Test
  void eachNewKeyWorksAtOnceAndAWithdrawnOneIsRejected() throws Exception {
    for (int rotation = 0; rotation < 4; rotation++) {
      key = newKey("key" + rotation);
      assertThat(check(key)).isInstanceOf(SignIn.Known.class);
    }
    ECKey withdrawn = key;
    key = newKey("last");
    pass(Duration.ofMinutes(6));

    assertThat(check(withdrawn)).isInstanceOf(SignIn.Rejected.class);
  }

  @Test
  void anOutageIsNeverBlamedOnTheToken() throws Exception {
    down = true;
    for (int tries = 0; tries < 4; tries++) {
      assertThat(check(key)).isInstanceOf(SignIn.Unavailable.class);
    }
    down = false;
    assertThat(check(key)).isInstanceOf(SignIn.Known.class);

    down = true;
    pass(Duration.ofHours(11));
    assertThat(check(key)).isInstanceOf(SignIn.Known.class);
    assertThat(check(newKey("unheard-of"))).isInstanceOf(SignIn.Unavailable.class);
    pass(Duration.ofHours(2));
    assertThat(check(key)).isInstanceOf(SignIn.Unavailable.class);
  }

  @Test
  void anIssuerThatIsSpeltOtherwiseIsBlamedOnTheConfiguration() throws Exception {
    signIn = signIn(issuer.replaceFirst("/$", ""), "roles");

    assertThat(check(key))
        .isInstanceOfSatisfying(
            SignIn.Unavailable.class, it -> assertThat(it.reason()).contains("oidc.json"));
  }

  @Test
  void anAddressWithAPasswordIsRefusedAndNotQuoted() {
    assertThatThrownBy(() -> provider("https://ann:hunter2@id.example", "roles").checked())
        .isInstanceOf(BadConfig.class)
        .hasMessageNotContaining("hunter2");
  }

  private OidcSignIn signIn(String address, String rolesClaim) {
    return new OidcSignIn(provider(address, rolesClaim), nanos::get);
  }

  private static Provider provider(String address, String rolesClaim) {
    return new Provider(
        URI.create(address),
        "tallymark",
        Optional.empty(),
        "sub",
        rolesClaim,
        "analyst",
        "admin",
        Optional.empty(),
        Optional.empty());
  }

  private static ECKey newKey(String id) throws Exception {
    return new ECKeyGenerator(Curve.P_256).keyID(id).generate();
  }

  private void pass(Duration time) {
    nanos.addAndGet(time.toNanos());
  }

  private SignIn.Verdict check(ECKey signer) throws Exception {
    return check(signer, "JWT", "roles", ANALYST);
  }

  private SignIn.Verdict check(ECKey signer, String type, String claim, Object value)
      throws Exception {
    var token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.ES256)
                .keyID(signer.getKeyID())
                .type(new JOSEObjectType(type))
                .build(),
            new JWTClaimsSet.Builder()
                .issuer(issuer)
                .audience("tallymark")
                .subject("ann")
                .claim("exp", Instant.now().plusSeconds(600).getEpochSecond())
                .claim(claim, value)
                .build());
    token.sign(new ECDSASigner(signer));
    pass(Duration.ofSeconds(1));
    var verdict = new CompletableFuture<SignIn.Verdict>();
    signIn.check(token.serialize(), verdict::complete);
    return verdict.get(1, TimeUnit.MINUTES);
  }
}
