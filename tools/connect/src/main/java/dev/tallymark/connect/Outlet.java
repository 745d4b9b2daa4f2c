package dev.tallymark.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;

/** A topic to write to, whose failures cannot go unnoticed. After one, every flush fails. */
final class Outlet {
  private final Producer<byte[], byte[]> producer;
  private final String topic;
  private volatile @Nullable Exception failure;

  Outlet(Producer<byte[], byte[]> producer, String topic) {
    this.producer = producer;
    this.topic = topic;
  }

  /**
   * Sends a record with its own key, value and headers. {@code more} are further headers, as names
   * and values in turn. Its timestamp becomes a header, since Kafka deletes records by their
   * timestamps.
   */
  void sendCopy(ConsumerRecord<byte[], byte[]> original, String... more) {
    var copy =
        new ProducerRecord<>(
            topic, null, null, original.key(), original.value(), original.headers());
    copy.headers().add("tallymark-timestamp", Long.toString(original.timestamp()).getBytes(UTF_8));
    send(failed -> failure = failed, copy, more);
  }

  /** {@code tooLarge} runs on any thread, before the next {@link #flush} returns. */
  void sendUnlessTooLarge(Runnable tooLarge, byte[] key, byte[] value, String... headers) {
    send(
        failed -> {
          if (failed instanceof RecordTooLargeException
              || failed instanceof RecordBatchTooLargeException) {
            tooLarge.run();
          } else {
            failure = failed;
          }
        },
        new ProducerRecord<>(topic, key, value),
        headers);
  }

  private void send(
      Consumer<Exception> onFailure, ProducerRecord<byte[], byte[]> record, String[] headers) {
    for (int i = 0; i < headers.length; i += 2) {
      record.headers().add(headers[i], headers[i + 1].getBytes(UTF_8));
    }
    var _ =
        producer.send(
            record,
            (_, failed) -> {
              if (failed != null) {
                onFailure.accept(failed);
              }
            });
  }

  /** Returns when Kafka has all that was sent before the call. */
  void flush() {
    producer.flush();
    if (failure != null) {
      throw new Stop("Kafka refused a record for " + topic + ": " + failure);
    }
  }
}
