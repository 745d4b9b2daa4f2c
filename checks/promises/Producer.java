import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Writes to Kafka what connectors.py orders on its standard input, and answers each "flush" with "done". */
void main(String[] arguments) throws Exception {
  Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0]);
  var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  var admin = Admin.create(settings);
  var sent = new ArrayList<Future<?>>();
  for (String line; (line = IO.readln()) != null; ) {
    String[] words = line.split(" ", 4);
    switch (words[0]) {
      case "topic" -> admin.createTopics(List.of(new NewTopic(words[1], Integer.parseInt(words[2]), (short) 1))).all().get();
      case "fact" -> sent.add(producer.send(new ProducerRecord<>(words[1], Integer.valueOf(words[2]), null, words[3])));
      case "mark" -> {
        var mark = new ProducerRecord<String, String>(words[1], Integer.valueOf(words[2]), null, null);
        mark.headers().add("tallymark-close", words[3].getBytes(StandardCharsets.UTF_8));
        sent.add(producer.send(mark));
      }
      default -> {
        for (Future<?> one : sent) {
          one.get();
        }
        sent.clear();
        IO.println("done");
      }
    }
  }
}
