package dev.tallymark.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SameSymbolTest {
  private final Fields fields =
      new Fields(
          List.of(
              new Field("parcel", Field.Type.SYMBOL, false),
              new Field("at", Field.Type.TIME, false)));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "009400110000000000000001",
        "]C1009400\u001D21A",
        "\u001D009400",
        "009400\u001D",
        "[)>\u001E01\u001D96\u001E",
        "\u0002009400\u0003",
        "\fP1\u000B",
        "e\u0301",
        "+0094",
        "null"
      })
  void aBarcodeIsOneSymbolInCsvJsonAndABrokersRecord(String barcode) throws IOException {
    String escaped = barcode.chars().mapToObj("\\u%04x"::formatted).collect(joining());
    String json = "{\"parcel\": \"" + escaped + "\", \"at\": 1}";
    assertThat(JsonRecord.read(json.getBytes(UTF_8), fields, TimeRule.MILLISECONDS).value(0))
        .isEqualTo(barcode);
    for (String file :
        List.of(
            json,
            "parcel,at\n" + barcode + ",1\n",
            "at\tparcel\r\n1\t" + barcode + "\r\n",
            "parcel;at\n\"" + barcode + "\";1\n")) {
      var bytes = new ByteArrayInputStream(file.getBytes(UTF_8));
      Row row = RowReader.ofFacts(bytes, fields, Optional.empty(), TimeRule.MILLISECONDS).next();
      assertThat(requireNonNull(row).value(0)).isEqualTo(barcode);
    }
  }
}
