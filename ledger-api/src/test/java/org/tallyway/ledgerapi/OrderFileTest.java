package org.tallyway.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.ledgerapi.Keeping.Page;
import org.tallyway.ledgerapi.Keeping.Place;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.testkit.MemoryDirectory;

class OrderFileTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void itHoldsWhatItWasLastGivenThroughCutsAndPowerCuts(long seed) {
    var random = new SplittableRandom(seed);
    var disk = new MemoryDirectory();
    var file = new OrderFile(disk.open("orders"));
    var given = new ArrayList<Bytes>();
    for (int step = 0; step < 60; step++) {
      int after = random.nextInt(5) == 0 ? random.nextInt(given.size() + 1) : given.size();
      var page =
          new Page(after, Stream.generate(() -> link(random)).limit(random.nextInt(400)).toList());
      file.keep(Decoder.parse(page.toBytes(), Page::decode));
      given.subList(after, given.size()).clear();
      given.addAll(page.links());
      if (random.nextInt(4) == 0) {
        disk = disk.afterCrash();
        file = new OrderFile(disk.open("orders"));
      }

      int from = random.nextInt(given.size() + 1);
      assertThat(readAfter(from, file)).isEqualTo(given.subList(from, given.size()));
      List<Place> places = file.places();
      assertThat(places)
          .hasSizeLessThan(30)
          .allMatch(
              place -> place.equals(Place.of(place.number(), given.get((int) place.number() - 1))));
      long shared = places.stream().mapToLong(Place::number).filter(n -> n <= from).max().orElse(0);
      assertThat(from - shared)
          .as("the links before a fork that would be fetched in vain")
          .isLessThanOrEqualTo(4L * (given.size() - from));
    }
  }

  private static List<Bytes> readAfter(int number, OrderFile file) {
    var links = new ArrayList<Bytes>();
    Page page;
    do {
      page = file.after(number + links.size());
    } while (links.addAll(page.links()));
    return links;
  }

  private static Bytes link(SplittableRandom random) {
    byte[] bytes = new byte[random.nextInt(1, 600)];
    random.nextBytes(bytes);
    return Bytes.wrap(bytes);
  }
}
