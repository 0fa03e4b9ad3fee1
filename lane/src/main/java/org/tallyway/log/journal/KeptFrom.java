package org.tallyway.log.journal;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.runtime.store.Directory;

/**
 * Notes the first piece that a replica still keeps. The note is the name of an empty file, so that
 * it changes at once and can be hard-linked. Without it the whole journal is wanted, and a watch
 * then refills what was dropped.
 */
record KeptFrom(Directory directory, String prefix) {
  Optional<Journal.Place> read() {
    return names().stream()
        .map(
            name ->
                Pattern.compile("-")
                    .splitAsStream(name.substring(prefix.length()))
                    .map(Long::valueOf)
                    .toList())
        .map(
            parts ->
                new Journal.Place(
                    parts.get(0), JournalPiece.Name.firstOf(parts.get(1)), parts.get(2)))
        .max(Comparator.comparingLong(Journal.Place::number));
  }

  /** The piece must begin its window. */
  void write(Journal.Place first) {
    List<String> earlier = names();
    directory
        .open(prefix + first.number() + "-" + first.name().window() + "-" + first.start())
        .close();
    earlier.forEach(directory::delete);
  }

  List<String> names() {
    return directory.names().stream()
        .filter(name -> name.matches(prefix + "\\d{1,18}-\\d{1,18}-\\d{1,18}"))
        .toList();
  }
}
