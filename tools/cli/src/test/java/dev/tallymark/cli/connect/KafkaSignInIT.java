package dev.tallymark.cli.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.sun.net.httpserver.HttpServer;
import dev.tallymark.cli.cluster.Cluster;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A source signs in with the settings of Kafka's manual, from the jars that it ships with. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KafkaSignInIT {
  private static final String SECURITY = "org.apache.kafka.common.security.";
  private static final String LISTENER =
      """
      listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT
      sasl.enabled.mechanisms=PLAIN,OAUTHBEARER
      listener.name.sasl_plaintext.plain.sasl.jaas.config=%1$splain.PlainLoginModule required user_depot="hush";
      listener.name.sasl_plaintext.oauthbearer.sasl.jaas.config=%1$soauthbearer.OAuthBearerLoginModule required unsecuredLoginStringClaim_sub="broker";
      listener.name.sasl_plaintext.oauthbearer.sasl.server.callback.handler.class=%1$soauthbearer.OAuthBearerValidatorCallbackHandler
      sasl.oauthbearer.expected.audience=kafka
      sasl.oauthbearer.expected.issuer=test
      """
          .formatted(SECURITY);

  private final String saslAddress = Broker.freeAddress();
  private final RSAKey key;
  private Path temp;
  private Broker broker;
  private Cluster cluster;

  KafkaSignInIT() throws JOSEException {
    key = new RSAKeyGenerator(2048).keyID("only").generate();
  }

  @BeforeAll
  void up(@TempDir Path dir) throws Exception {
    temp = dir;
    cluster = Cluster.up(dir, "--depots", 1, "--tallies", 1, "--clock", "manual");
    Path kafka = Files.createDirectories(dir.resolve("kafka"));
    Path keys = Files.writeString(Broker.keysFile(kafka), new JWKSet(key).toString());
    broker =
        new Broker(
            kafka,
            usual ->
                usual.replaceFirst("listeners=.*", "$0,SASL_PLAINTEXT://" + saslAddress)
                    + LISTENER
                    + "sasl.oauthbearer.jwks.endpoint.url="
                    + keys.toUri());
  }

  @AfterAll
  void down() throws Exception {
    cluster.close();
    broker.close();
  }

  @Test
  void withASecretFromAConfigProvider() throws Exception {
    Path secrets =
        Files.writeString(
            temp.resolve("secrets"),
            "jaas="
                + SECURITY
                + "plain.PlainLoginModule required username=\"depot\" password=\"hush\";");
    readsOneScan(
        "provided",
        "",
        """
        sasl.mechanism=PLAIN
        config.providers=file
        config.providers.file.class=org.apache.kafka.common.config.provider.FileConfigProvider
        sasl.jaas.config=${file:%s:jaas}
        """
            .formatted(secrets));
  }

  @Test
  void withATokenFromAnOAuthProvider() throws Exception {
    long now = System.currentTimeMillis() / 1000;
    String claims =
        "{\"sub\":\"depot\",\"aud\":\"kafka\",\"iss\":\"test\",\"iat\":%d,\"exp\":%d}"
            .formatted(now - 1, now + 3600);
    var signed =
        new JWSObject(
            new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(key.getKeyID()).build(),
            new Payload(claims));
    signed.sign(new RSASSASigner(key));
    String token = signed.serialize();
    var provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    provider.createContext(
        "/token",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(200, 0);
            exchange
                .getResponseBody()
                .write(("{\"access_token\":\"" + token + "\"}").getBytes(UTF_8));
          }
        });
    provider.start();
    String url = "http://127.0.0.1:" + provider.getAddress().getPort() + "/token";
    try {
      readsOneScan(
          "oauth",
          "-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=" + url,
          """
          sasl.mechanism=OAUTHBEARER
          sasl.oauthbearer.token.endpoint.url=%2$s
          sasl.oauthbearer.client.credentials.client.id=depot
          sasl.oauthbearer.client.credentials.client.secret=hush
          sasl.login.callback.handler.class=%1$soauthbearer.OAuthBearerLoginCallbackHandler
          sasl.jaas.config=%1$soauthbearer.OAuthBearerLoginModule required;
          """
              .formatted(SECURITY, url));
    } finally {
      provider.stop(0);
    }
  }

  private void readsOneScan(String topic, String javaOptions, String settings) throws Exception {
    broker.admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all().get();
    try (var producer = broker.producer(Map.of())) {
      producer.send(Site.record(topic, 0, Cluster.scan(topic, "d000", 1))).get();
    }
    Path file =
        Files.writeString(temp.resolve(topic), "security.protocol=SASL_PLAINTEXT\n" + settings);
    try (var source =
        new Connector(
            temp,
            Map.of("TALLYMARK_JAVA_OPTIONS", javaOptions),
            List.of(
                "kafka-source",
                "--depot=d000",
                "--closes=none",
                "--topic=" + topic + "=scan",
                "--group=" + topic,
                "--brokers=" + saslAddress,
                "--kafka-config=" + file,
                "--cluster=" + cluster.dir()))) {
      Site.eventually(
          source,
          "the scan",
          () -> cluster.node("d000-a").insist("GET", "/v1/facts/scan", "").text().contains(topic));
      assertThat(source.words()).doesNotContain("hush");
    }
  }
}
