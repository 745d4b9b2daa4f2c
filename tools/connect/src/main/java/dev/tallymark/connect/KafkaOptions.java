package dev.tallymark.connect;

import dev.tallymark.input.SettingsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.LogContext;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Kafka's clients. The settings that the promises rest on come last, so no file can undo them. */
final class KafkaOptions {
  @Option(
      names = "--brokers",
      required = true,
      paramLabel = "HOST:PORT[,...]",
      description = "Kafka's bootstrap servers.")
  private String brokers;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "More properties for Kafka's clients, such as for TLS and SASL.")
  private @Nullable Path file;

  Admin admin() throws IOException {
    return Admin.create(adminSettings());
  }

  /** Connections to single brokers, with the admin client's TLS, SASL and timeouts. */
  KafkaClient network() throws IOException {
    var config = new AdminClientConfig(adminSettings());
    return ClientUtils.createNetworkClient(
        config,
        config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
        new Metrics(),
        "tallymark",
        new LogContext(),
        new ApiVersions(),
        Time.SYSTEM,
        /* maxInFlightRequestsPerConnection= */ 1,
        config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG),
        new ManualMetadataUpdater(),
        new DefaultHostResolver());
  }

  private Properties adminSettings() throws IOException {
    Properties settings = settings();
    // These calls are the source's probes, so they must fail soon, whatever its other clients do.
    settings.put("request.timeout.ms", "5000");
    settings.put("default.api.timeout.ms", "5000");
    return settings;
  }

  /** If some brokers are given, it starts from those. */
  KafkaConsumer<byte[], byte[]> consumer(List<Node> first) throws IOException {
    Properties settings = settings();
    if (!first.isEmpty()) {
      settings.put(
          "bootstrap.servers",
          first.stream().map(one -> Utils.formatAddress(one.host(), one.port())).toList());
    }
    settings.putIfAbsent("max.poll.records", "5000");
    settings.putIfAbsent("default.api.timeout.ms", "5000");
    settings.remove("group.id");
    settings.put("enable.auto.commit", "false");
    // Else records that were deleted unread would be skipped without a word.
    settings.put("auto.offset.reset", "none");
    // A fact cannot be taken back, so none may come from a transaction that is aborted.
    settings.put("isolation.level", "read_committed");
    settings.put("allow.auto.create.topics", "false");
    return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  /** It waits out any outage. */
  Producer<byte[], byte[]> producer() throws IOException {
    return producerWith(settings());
  }

  /** A record that its own topic took only because it was compressed must fit here too. */
  Producer<byte[], byte[]> producerOfRejects() throws IOException {
    Properties settings = settings();
    settings.putIfAbsent("compression.type", "gzip");
    settings.putIfAbsent("max.request.size", Integer.toString(32 << 20));
    return producerWith(settings);
  }

  private static Producer<byte[], byte[]> producerWith(Properties settings) {
    settings.put("acks", "all");
    settings.put("enable.idempotence", "true");
    settings.put("delivery.timeout.ms", Integer.toString(Integer.MAX_VALUE));
    settings.put("max.block.ms", Integer.toString(Integer.MAX_VALUE));
    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  private Properties settings() throws IOException {
    Properties settings = file == null ? new Properties() : SettingsFile.properties(file);
    if (brokers.contains("@")) {
      throw new Stop("--brokers takes no user or password. Give those in --kafka-config.");
    }
    // As Kafka's clients will see them, once its `config.providers` have filled in their values.
    Map<String, Object> resolved = new AbstractConfig(new ConfigDef(), settings, false).originals();
    if (resolved.get(SaslConfigs.SASL_JAAS_CONFIG) instanceof String login) {
      requireWellFormed(login);
    }
    settings.put("bootstrap.servers", brokers);
    return settings;
  }

  /** Kafka's own error quotes the word at which it fails, which is often the password. */
  private void requireWellFormed(String login) {
    try {
      var _ =
          JaasContext.loadClientContext(Map.of(SaslConfigs.SASL_JAAS_CONFIG, new Password(login)));
    } catch (IllegalArgumentException | KafkaException _) {
      throw new Stop(
          "In %s, sasl.jaas.config must be like `MODULE required username=\"NAME\" password=\"SECRET\";`, with the quotes and the semicolon, and name a module that Kafka allows. A ${...} in it needs its provider in config.providers, and a value there."
              .formatted(file));
    }
  }
}
