package org.tallyway.sandbox.scale.preload;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tallyway.objects.Catalog;
import org.tallyway.objects.LocalFolder;
import org.tallyway.runtime.store.ObjectId;

/** Takes each object of a preloaded lane as it is made, and notes how to make it again. */
final class MadeObjects {
  private final LocalFolder folder;
  private final boolean keepsFiles;
  private final Map<Recipes.Piece, Deque<ObjectId>> kept = new EnumMap<>(Recipes.Piece.class);
  private final List<Recipes.Recipe> recipes = new ArrayList<>();

  MadeObjects(LocalFolder folder, boolean keepsFiles) {
    this.folder = folder;
    this.keepsFiles = keepsFiles;
  }

  synchronized void add(ObjectId id, Recipes.Piece piece, long firstPiece, List<Integer> ends) {
    recipes.add(Recipes.Recipe.of(id, folder, piece, firstPiece, ends));
    Deque<ObjectId> ofKind = kept.computeIfAbsent(piece, _ -> new ArrayDeque<>());
    ofKind.add(id);
    if (!keepsFiles && ofKind.size() > Catalog.NEWEST_KEPT) {
      folder.delete(ofKind.remove());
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
