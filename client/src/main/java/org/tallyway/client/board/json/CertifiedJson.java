package org.tallyway.client.board.json;

import java.util.List;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Progress;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.json.Json;

/** A JSON reply with the {@code certificate} that its proofs are under. */
public final class CertifiedJson {
  private CertifiedJson() {}

  public static byte[] object(Certified<Json.Fields> page) {
    return Json.object(
        out -> {
          page.value().write(out);
          out.writeBinaryField("certificate", page.certificate().toBytes());
        });
  }

  /** The answer to a list request, given one result for each of its readable items. */
  public static <T> byte[] results(
      ListRequest.Form<T, Progress> form,
      ListRequest<T, Progress> request,
      Certified<List<Progress>> results) {
    return object(
        new Certified<>(
            results.certificate(),
            out ->
                Json.writeList(
                    out,
                    ListRequest.RESULTS,
                    request.withRefusals(results.value()),
                    form.writer())));
  }
}
