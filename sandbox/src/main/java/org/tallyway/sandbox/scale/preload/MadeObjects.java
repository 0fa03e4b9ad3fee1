package org.tallyway.sandbox.scale.preload;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.tallyway.objects.Catalog;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.ObjectWriter;
import org.tallyway.objects.RunningHash;
import org.tallyway.runtime.store.ObjectId;

/** Takes each object of a preloaded lane as it is made, and notes how to make it again. */
final class MadeObjects {
  final LocalFolder folder;
  private final boolean keepsFiles;

  private final List<Recipes.Recipe> recipes = new ArrayList<>();

  MadeObjects(LocalFolder folder, boolean keepsFiles) {
    this.folder = folder;
    this.keepsFiles = keepsFiles;
  }

  /**
   * Takes an object piece by piece. Any thread.
   *
   * @param newer how many objects of its kind follow it
   */
  ObjectId add(
      String name,
      long newer,
      Recipes.Piece kind,
      long firstPiece,
      long endPiece,
      LongFunction<byte[]> pieces) {
    boolean kept = keepsFiles || newer < Catalog.NEWEST_KEPT;
    var hash = new RunningHash();
    List<Integer> ends = new ArrayList<>();
    int lastByte = 0;
    try (ObjectWriter file = folder.create()) {
      for (long number = firstPiece; number < endPiece; number++) {
        byte[] piece = pieces.apply(number);
        hash.add(piece, 0, piece.length);
        file.write(piece, 0, kept ? piece.length : 0);
        ends.add(Math.toIntExact(hash.size()));
        lastByte = Byte.toUnsignedInt(piece[piece.length - 1]);
      }
      ObjectId id = kept ? file.finish(name) : hash.finish(name);
      synchronized (this) {
        recipes.add(new Recipes.Recipe(id, lastByte, kind, firstPiece, ends));
      }
      return id;
    }
  }

  synchronized List<Recipes.Recipe> recipes() {
    return List.copyOf(recipes);
  }

  /** Hard-links the files that were kept of some kinds into a node's data directory. */
  void linkInto(Path dataDir, Set<Recipes.Piece> kinds) throws IOException {
    for (Recipes.Recipe recipe : recipes()) {
      if (folder.has(recipe.id()) && kinds.contains(recipe.piece())) {
        Path link = dataDir.resolve(LocalFolder.NAME).resolve(recipe.id().key());
        Files.createDirectories(requireNonNull(link.getParent()));
        Files.createLink(link, folder.file(recipe.id()));
      }
    }
  }
}
