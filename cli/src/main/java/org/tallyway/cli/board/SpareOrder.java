package org.tallyway.cli.board;

import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Funds;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.PrivateFiles;

/**
 * The operator's next order, signed ahead, which posts a bond. It never expires, and any other
 * order voids it. The other fields say how the board stood at the signing.
 *
 * @param order the signed order, in base64
 * @param bond the number of the bond that it may replace
 */
record SpareOrder(String order, long bond, long convictions, List<Long> sealedWindows) {
  private static final String SIGN_ONE = "Have the operator run `tallyway bond post --spare FILE`.";

  static SpareOrder sign(long amount, Certified<Funds> now, Genesis genesis, SigningKey key) {
    var order = new AccountOrder(now.value().orders(), new AccountOrder.PostBond(amount));
    return new SpareOrder(
        Base64.getEncoder().encodeToString(Signed.sign(order, genesis, key).toBytes()),
        now.value().bondNumber(),
        now.status().convictions().size(),
        now.status().lanes().stream().map(LaneStatus::sealedWindows).toList());
  }

  /** Refuses one that this deployment's board would not take. */
  static SpareOrder read(Path file, Genesis genesis) {
    SpareOrder spare = JsonFiles.read(file, SpareOrder.class, SIGN_ONE);
    if (!spare.isOf(genesis)) {
      throw new Failure(Exit.USAGE, file + " is no spare order of this deployment", SIGN_ONE);
    }
    return spare;
  }

  private boolean isOf(Genesis genesis) {
    try {
      var operator = genesis.account(genesis.operator().account()).orElseThrow();
      return signed().message().action() instanceof AccountOrder.PostBond
          && signed().isSignedBy(operator.key(), genesis);
    } catch (InvalidException | IllegalArgumentException garbled) {
      return false;
    }
  }

  void write(Path file) {
    PrivateFiles.write(file, JsonFiles.text(this));
  }

  Signed<AccountOrder> signed() {
    return Decoder.parse(
        Base64.getDecoder().decode(order), in -> Signed.decode(in, AccountOrder::decode));
  }

  boolean wasTaken(Funds funds) {
    return funds.lastOrder().equals(Funds.hashOf(signed().message()));
  }

  /** Ends the command if the board has taken an order since the signing. */
  void requireUnspent(Funds funds) {
    if (funds.orders() > signed().message().sequence()) {
      throw new Failure(
          Exit.REFUSED,
          wasTaken(funds) ? "the spare has been used" : "another order has voided the spare",
          SIGN_ONE);
    }
  }
}
