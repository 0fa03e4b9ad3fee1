package org.tallyway.log.store;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.tallyway.archive.SavedPoint;
import org.tallyway.log.book.HandlingObjects;
import org.tallyway.log.ids.IdSizes;
import org.tallyway.log.ids.StoredIds;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.RocksKeyValue;

/** Lists the objects that the index of a lane's state names, while that state is not open. */
public final class LaneObjects {
  private LaneObjects() {}

  /** Its volumes of ids and its payouts' keys. It changes no file. */
  public static List<ObjectId> ofIndex(Path state, SavedPoint point) {
    long ids = SavedMarker.parse(point.marker().array()).index().ids();
    if (ids == StoredIds.NOT_BEGUN) {
      return List.of();
    }
    try (KeyValue index = RocksKeyValue.openToRead(state.resolve(LaneStore.IDS))) {
      List<ObjectId> objects = new ArrayList<>(StoredIds.volumesIn(index, IdSizes.USUAL, ids));
      objects.addAll(new HandlingObjects(index).all());
      return objects;
    }
  }
}
