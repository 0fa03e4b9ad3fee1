package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every page can be found, and its links lead somewhere. */
class ManualTest {
  @Test
  void noLinkIsDead() throws IOException {
    assertThat(Pages.deadLinks(Pages.under(Cluster.ROOT))).isEmpty();
  }

  @Test
  void aMissingFileOrHeadingIsADeadLink(@TempDir Path folder) throws IOException {
    Path page =
        Files.writeString(
            folder.resolve("a.md"),
            "## It's `here`\n[a](a.md#its-here) [b](#gone) [c](b.md) <img src=\"c.png\">\n");

    assertThat(Pages.deadLinks(List.of(page)))
        .containsExactly(page + ": #gone", page + ": b.md", page + ": c.png");
  }

  @Test
  void theManualsIndexListsEveryPage() throws IOException {
    assertLists("docs/README.md", "docs", "");
    assertLists("docs/README.md", "docs/operating", "operating/");
  }

  @Test
  void theJournalListsEveryEntry() throws IOException {
    assertLists("journal/README.md", "journal", "");
  }

  private static void assertLists(String index, String folder, String prefix) throws IOException {
    Path listing = Cluster.ROOT.resolve(index);
    String text = Files.readString(listing);
    try (Stream<Path> files = Files.list(Cluster.ROOT.resolve(folder))) {
      assertThat(
              files
                  .filter(file -> file.toString().endsWith(".md") && !file.equals(listing))
                  .map(file -> "(" + prefix + file.getFileName() + ")")
                  .filter(link -> !text.contains(link)))
          .as("links that %s lacks", index)
          .isEmpty();
    }
  }
}
