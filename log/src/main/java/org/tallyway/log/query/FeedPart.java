package org.tallyway.log.query;

import java.util.Optional;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * One lane's part of a page of the feed.
 *
 * @param events as the caller gets them: JSON objects with commas between. No node reads them.
 * @param cededBelow see {@link Questions#CEDED_BELOW}
 */
record FeedPart(Verdict verdict, Bytes events, FeedPlace next, int cededBelow) implements Wire {
  /** Only a sound part has events or a place. */
  enum Verdict {
    SOUND,
    /** The cursor counts more events than the lane has had. */
    BEYOND_END,
    /** An id cannot be read without its bank's key, and no cursor may pass over one unread. */
    KEY_MISSING
  }

  /** Asks for so many events after a place, or with no place, for the feed's end. */
  record Question(Optional<FeedPlace> after, int limit) implements Wire {
    static Question decode(Decoder in) {
      return new Question(in.optional(FeedPlace::decode), in.number(Feed.MOST_EVENTS));
    }

    @Override
    public void encode(Encoder out) {
      out.optional(after).number(limit);
    }
  }

  static FeedPart decode(Decoder in) {
    return new FeedPart(
        in.choice(Verdict.values()),
        in.bytes(in.remaining()),
        FeedPlace.decode(in),
        in.number(Genesis.MAX_LANES));
  }

  @Override
  public void encode(Encoder out) {
    out.choice(verdict).bytes(events).put(next).number(cededBelow);
  }
}
