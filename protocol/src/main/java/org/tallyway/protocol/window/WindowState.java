package org.tallyway.protocol.window;

import java.util.Optional;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/** Where one window stands on the board. */
public sealed interface WindowState extends Wire
    permits WindowState.Unreserved, ReservedWindow, WindowRecord {
  int lane();

  long window();

  /** The only key whose receipts and seal count for this window. */
  PublicKey signingKey();

  /** A window that nobody has reserved, with the key that would sign for it. */
  record Unreserved(int lane, long window, PublicKey signingKey) implements WindowState {
    @Override
    public void encode(Encoder out) {
      out.number(lane).number(window).put(signingKey);
    }
  }

  default Optional<ReservedWindow> reservation() {
    return switch (this) {
      case Unreserved _ -> Optional.empty();
      case ReservedWindow reserved -> Optional.of(reserved);
      case WindowRecord sealed -> Optional.of(sealed.reserved());
    };
  }

  static void encodeAny(Encoder out, WindowState state) {
    int kind =
        switch (state) {
          case Unreserved _ -> 0;
          case ReservedWindow _ -> 1;
          case WindowRecord _ -> 2;
        };
    out.u8(kind).put(state);
  }

  static WindowState decodeAny(Decoder in) {
    return switch (in.u8()) {
      case 0 ->
          new Unreserved(Genesis.decodeLane(in), Windows.decodeWindow(in), PublicKey.decode(in));
      case 1 -> ReservedWindow.decode(in);
      case 2 -> WindowRecord.decode(in);
      default -> throw new InvalidException("a window's state is unknown");
    };
  }
}
