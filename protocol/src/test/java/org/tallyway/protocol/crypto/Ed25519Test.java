package org.tallyway.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.PublicFiles;
import org.tallyway.protocol.wire.Encoder;

class Ed25519Test {
  private static final BigInteger FIELD = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  private static final BigInteger ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
  private static final byte[] MESSAGE = {1, 2, 3};
  private static final byte[] IDENTITY = littleEndian(BigInteger.ONE);

  private final List<Ed25519Provider> providers =
      List.of(new BouncyCastleEd25519(), Ed25519Provider.IN_USE);
  private final SigningKey key = SigningKey.generate(new Random(1));

  @Test
  void everyProviderMatchesRfc8032() throws IOException {
    for (JsonNode vector : PublicFiles.lines("ed25519/rfc8032.jsonl")) {
      byte[] message = PublicFiles.hex(vector.get("messageHex"));
      byte[] signature = PublicFiles.hex(vector.get("signatureHex"));
      for (Ed25519Provider provider : providers) {
        assertThat(provider.signer(PublicFiles.hex(vector.get("seedHex"))).sign(message))
            .isEqualTo(signature);
        assertThat(
                provider
                    .verifier(PublicFiles.hex(vector.get("publicKeyHex")))
                    .verify(message, signature))
            .isTrue();
      }
    }
  }

  @Test
  void verdictsStayTheSameWhenFewChecksTurnOutToBeMany() {
    Signature honest = key.sign(MESSAGE);
    var unsound = new PublicKey(Hash.of(IDENTITY));
    PublicKey.expectFewChecks();
    for (int round = 0; round < 100; round++) {
      assertThat(key.publicKey().verifies(MESSAGE, honest)).isTrue();
      assertThat(key.publicKey().verifies(new byte[] {4}, honest)).isFalse();
      assertThat(unsound.verifies(MESSAGE, honest)).isFalse();
    }
  }

  @Test
  void everyProviderRefusesTheSignaturesThatLibrariesDisagreeOn() throws GeneralSecurityException {
    SigningKey nonce = SigningKey.generate(new Random(2));
    byte[] point = nonce.publicKey().point().raw();
    byte[] honest = signWith(point, scalarOf(nonce));
    assertVerdict(honest, true);

    // Adding the point of order 2 negates both coordinates.
    BigInteger y = number(point).clearBit(255);
    byte[] withTorsion = littleEndian(FIELD.subtract(y));
    withTorsion[31] |= (byte) (~point[31] & 0x80);
    byte[] cofactoredOnly = signWith(withTorsion, scalarOf(nonce));
    assertThat(
            Ed25519.verify(
                cofactoredOnly, 0, key.publicKey().point().raw(), 0, MESSAGE, 0, MESSAGE.length))
        .as("the bare library accepts it")
        .isTrue();
    assertVerdict(cofactoredOnly, false);

    assertVerdict(signWith(IDENTITY, BigInteger.ZERO), false);
    BigInteger s = number(Arrays.copyOfRange(honest, 32, 64));
    assertVerdict(new Encoder().raw(point).raw(littleEndian(s.add(ORDER))).toArray(), false);
  }

  @Test
  void theIdentityAsPublicKeyVerifiesNothing() {
    PublicKey identity = new PublicKey(Hash.of(IDENTITY));
    Signature fitsAnyMessage =
        new Signature(key.publicKey().point(), Hash.of(littleEndian(scalarOf(key).mod(ORDER))));
    assertThat(identity.isSound()).isFalse();
    assertThat(identity.verifies(MESSAGE, fitsAnyMessage)).isFalse();
  }

  private void assertVerdict(byte[] signature, boolean expected) {
    for (Ed25519Provider provider : providers) {
      assertThat(provider.verifier(key.publicKey().point().raw()).verify(MESSAGE, signature))
          .as(provider.getClass().getSimpleName())
          .isEqualTo(expected);
    }
  }

  private byte[] signWith(byte[] point, BigInteger nonce) {
    BigInteger challenge =
        number(sha512(new Encoder().raw(point).put(key.publicKey()).raw(MESSAGE).toArray()));
    return new Encoder()
        .raw(point)
        .raw(littleEndian(nonce.add(challenge.multiply(scalarOf(key))).mod(ORDER)))
        .toArray();
  }

  private static BigInteger scalarOf(SigningKey key) {
    return number(Arrays.copyOf(sha512(key.seed().raw()), 32))
        .shiftRight(3)
        .shiftLeft(3)
        .clearBit(255)
        .setBit(254);
  }

  private static byte[] sha512(byte[] data) {
    try {
      return MessageDigest.getInstance("SHA-512").digest(data);
    } catch (GeneralSecurityException e) {
      throw new AssertionError(e);
    }
  }

  private static BigInteger number(byte[] littleEndian) {
    return new BigInteger(1, org.bouncycastle.util.Arrays.reverse(littleEndian));
  }

  private static byte[] littleEndian(BigInteger number) {
    return Arrays.copyOf(org.bouncycastle.util.Arrays.reverse(number.toByteArray()), 32);
  }
}
