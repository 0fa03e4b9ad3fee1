package org.tallyway.e2e;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the manual's Markdown pages. */
final class Pages {
  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^```(\\w*)\n(.*?)^```$");
  private static final Pattern LINK = Pattern.compile("(?:]\\(|<img src=\")([^)\"\\s]+)[)\"]");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

  private Pages() {}

  /** The pages of a checkout or a release: at its top, in its manual, and beside its code. */
  static List<Path> under(Path home) throws IOException {
    List<Path> pages =
        new ArrayList<>(List.of(home.resolve("README.md"), home.resolve("CHANGELOG.md")));
    for (String folder : List.of("docs", "examples", "experiments", "journal")) {
      if (Files.exists(home.resolve(folder))) {
        try (Stream<Path> files = Files.walk(home.resolve(folder))) {
          files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
        }
      }
    }
    try (Stream<Path> files = Files.walk(home, 2)) {
      files
          .filter(file -> file.toString().endsWith(".md") && !pages.contains(file))
          .forEach(pages::add);
    }
    return pages;
  }

  /** Each link that names no file, or no heading of its page. Other sites are not asked. */
  static List<String> deadLinks(List<Path> pages) throws IOException {
    List<String> dead = new ArrayList<>();
    for (Path page : pages) {
      for (String link : inProse(page, LINK)) {
        if (!link.contains("://") && !leadsSomewhere(page, link)) {
          dead.add(page + ": " + link);
        }
      }
    }
    return dead;
  }

  /** The text of each of a page's code blocks in that language. */
  static List<String> codeBlocks(Path page, String language) throws IOException {
    return CODE_BLOCK
        .matcher(Files.readString(page))
        .results()
        .filter(block -> block.group(1).equals(language))
        .map(block -> block.group(2))
        .toList();
  }

  private static boolean leadsSomewhere(Path page, String link) throws IOException {
    String[] parts = link.split("#", 2);
    Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
    return Files.exists(target)
        && (parts.length == 1
            || inProse(target, HEADING).stream().map(Pages::anchor).anyMatch(parts[1]::equals));
  }

  private static String anchor(String heading) {
    return heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-');
  }

  private static List<String> inProse(Path page, Pattern wanted) throws IOException {
    String prose = CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
    return wanted.matcher(prose).results().map(found -> found.group(1)).toList();
  }
}
