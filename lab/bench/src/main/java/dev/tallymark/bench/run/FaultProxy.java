package dev.tallymark.bench.run;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The controls of the proxy that all messages between nodes pass through. */
public record FaultProxy(URI url) {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  public static ObjectNode noFaults() {
    return JsonMapper.shared().createObjectNode();
  }

  /** Every fault but a cut, at rates far beyond those of a real network. */
  public static ObjectNode storm(long seed) {
    ObjectNode faults =
        noFaults()
            .put("seed", seed)
            .put("reorder", 0.2)
            .put("duplicate", 0.2)
            .put("drop", 0.05)
            .put("corrupt", 0.01);
    faults.putArray("delay_ms").add(0).add(50);
    return faults;
  }

  public static ObjectNode cut(String nodeOrDepot) {
    ObjectNode faults = noFaults();
    faults.putArray("cut").add(nodeOrDepot);
    return faults;
  }

  public void set(ObjectNode faults) throws IOException, InterruptedException {
    call("PUT", "/faults", faults.toString());
  }

  public JsonNode stats() throws IOException, InterruptedException {
    return JsonMapper.shared().readTree(call("GET", "/stats", ""));
  }

  private String call(String method, String path, String body)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(url.resolve(path))
            .timeout(Duration.ofSeconds(60))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    var response = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException("the proxy refused " + body + ": " + response.body());
    }
    return response.body();
  }
}
