package org.tallyway.protocol.board;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** The parties' word that the board recorded a lane's tenure. A later one may have followed. */
public record RecordedTenure(int lane, Tenure tenure) implements Signable {
  /** That word, with the signatures of four parties. */
  public record Proof(RecordedTenure recorded, List<PartySignature> signatures) implements Wire {
    public static Proof decode(Decoder in) {
      return new Proof(
          new RecordedTenure(Genesis.decodeLane(in), Tenure.decode(in)),
          in.list(Genesis.PARTIES, PartySignature::decode));
    }

    @Override
    public void encode(Encoder out) {
      out.put(recorded).list(signatures);
    }

    /** Refuses unless it is for that lane, and signed by those who sign that status. */
    public void verify(int lane, Status status, Genesis genesis) {
      require(recorded.lane() == lane, "the tenure is another lane's");
      status.seats(genesis).checkQuorum(signatures, recorded.signedBytes(genesis));
    }
  }

  @Override
  public void encode(Encoder out) {
    out.number(lane).put(tenure);
  }

  @Override
  public byte[] signedBytes(Genesis genesis) {
    return Domain.RECORDED.message(genesis.logId(lane), this);
  }
}
