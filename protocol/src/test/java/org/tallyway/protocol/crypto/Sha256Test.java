package org.tallyway.protocol.crypto;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.security.GeneralSecurityException;
import java.util.SplittableRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

class Sha256Test {
  @Test
  void hmacAgreesWithTheJdksAtEveryLength() throws GeneralSecurityException {
    var random = new SplittableRandom(2104);
    Mac reference = Mac.getInstance("HmacSHA256");
    for (int length = 0; length < 1300; length++) {
      Hash key = Hash.random(random);
      byte[] prefix = new byte[random.nextInt(20)];
      byte[] data = new byte[length];
      random.nextBytes(prefix);
      random.nextBytes(data);
      reference.init(new SecretKeySpec(key.raw(), "HmacSHA256"));
      reference.update(prefix);
      assertEquals(Hash.of(reference.doFinal(data)), Sha256.hmac(key, prefix, data));
    }
  }
}
