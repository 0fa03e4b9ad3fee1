package org.tallyway.protocol.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.crypto.Signature;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/** A C2SP signed note with Ed25519 signatures: text, a blank line, then a line for each signer. */
public record SignedNote(String text, List<Line> lines) {
  private static final int MAX_CHARS = 16_384;
  private static final int KEY_ID_BYTES = 4;
  private static final int ED25519 = 1;
  private static final Pattern LINE = Pattern.compile("— ([^\\s+]+) (\\S+)");

  /** One signature line: the key's name, then its 4-byte id and the signature. */
  public record Line(String name, Bytes idAndSignature) {
    public static Line of(String name, PublicKey key, Signature signature) {
      return new Line(
          name, Bytes.wrap(new Encoder().raw(keyId(name, key)).put(signature).toArray()));
    }
  }

  public static SignedNote parse(String note) {
    int blank = note.lastIndexOf("\n\n");
    require(
        note.length() <= MAX_CHARS && blank >= 0 && note.endsWith("\n"),
        "this is not a signed note");
    List<Line> lines = new ArrayList<>();
    for (String line : note.substring(blank + 2).lines().toList()) {
      Matcher match = LINE.matcher(line);
      require(match.matches(), "a note's signature line is malformed");
      lines.add(new Line(match.group(1), Bytes.fromBase64(match.group(2))));
    }
    return new SignedNote(note.substring(0, blank + 1), lines);
  }

  public String format() {
    return lines.stream()
        .map(line -> "— " + line.name() + ' ' + line.idAndSignature().base64() + '\n')
        .collect(Collectors.joining("", text + '\n', ""));
  }

  /** The signature that claims to be from this key, not yet checked. */
  public Optional<Signature> signatureBy(String name, PublicKey key) {
    for (Line line : lines) {
      Decoder in = new Decoder(line.idAndSignature().array());
      if (line.name().equals(name)
          && in.remaining() == KEY_ID_BYTES + Signature.BYTES
          && Arrays.equals(in.raw(KEY_ID_BYTES), keyId(name, key))) {
        return Optional.of(Signature.decode(in));
      }
    }
    return Optional.empty();
  }

  private static byte[] keyId(String name, PublicKey key) {
    byte[] named = new Encoder().raw((name + '\n').getBytes(UTF_8)).u8(ED25519).put(key).toArray();
    return Arrays.copyOf(Sha256.of(named).raw(), KEY_ID_BYTES);
  }
}
