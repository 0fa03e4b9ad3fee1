package org.tallyway.runtime.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FieldNamesTest {
  private static final int BODY_BYTES = 13 << 20;

  @ParameterizedTest
  @ValueSource(ints = {8, 40, 1000, 49_000})
  void megabytesOfDifferentNamesAreRefusedCheaplyWhereverTheyStand(int length) {
    String fields =
        IntStream.range(0, BODY_BYTES / (length + 5))
            .mapToObj(i -> '"' + "n".repeat(length - 7) + (1_000_000 + i) + "\":0")
            .collect(Collectors.joining(","));
    for (String items :
        List.of(
            "{" + fields + "}",
            "{" + fields.replace(",", "},{") + "}",
            "{\"twice\": 1, \"twice\": [{" + fields + "}]}")) {
      byte[] body = ("{\"items\": [" + items + "]}").getBytes(UTF_8);
      long before = allocated();

      assertThatThrownBy(() -> Json.readRequest(body, "items", Set.of(), _ -> {}))
          .isInstanceOf(JsonException.class)
          .hasMessageContaining("name");
      assertThat(allocated() - before).isLessThan(4L * BODY_BYTES);
    }
  }

  @Test
  void aStrayNameInEachItemOfAFullListCostsOnlyThoseItems() {
    String items =
        IntStream.range(0, 10_000)
            .mapToObj(
                i -> "{\"a_name_that_every_item_of_the_list_has\": 0, \"stray_" + i + "\": 0}")
            .collect(Collectors.joining(","));
    List<JsonValue> read = new ArrayList<>();

    Json.readRequest(
        ("{\"items\": [" + items + "]}").getBytes(UTF_8), "items", Set.of(), read::add);

    assertThat(read).hasSize(10_000);
  }

  /** Totals have a field for each currency, and a lane's terms one for each bank. */
  @Test
  void aLargeObjectIsReadWholeAndARepeatInItIsRefused() {
    String fields =
        IntStream.range(0, 1000)
            .mapToObj(i -> "\"f" + i + "\":" + i)
            .collect(Collectors.joining(","));

    JsonValue read = Json.parse(("{" + fields + "}").getBytes(UTF_8));

    assertThat(read.names()).hasSize(1000).allMatch(name -> name.equals("f" + read.number(name)));
    for (String repeat : List.of("f0", "f128", "f999")) {
      assertThatThrownBy(
              () -> Json.parseKeyed(("{" + fields + ",\"" + repeat + "\":0}").getBytes(UTF_8)))
          .hasMessageContaining("twice");
    }
  }

  private static long allocated() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }
}
