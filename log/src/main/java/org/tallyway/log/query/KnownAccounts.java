package org.tallyway.log.query;

import com.fasterxml.jackson.core.JsonGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.tallyway.archive.Archive;
import org.tallyway.log.lanes.BoundedReads;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.rpc.RpcMethod;

/**
 * Finds the accounts that have a sealed entry in any lane. Any thread may ask, and a future fails
 * as those of {@link Questions} do.
 */
public record KnownAccounts(Questions questions, WorkingLanes working) {
  private static final RpcMethod COUNTED = RpcMethod.of("log.accounts.counted", Role.LOG);
  private static final String PLACES = "places";
  private static final int TAGS_IN_PAGE = 256;

  /** None is known until the upgrade is finished, since a leader of 0.5.0 cannot be asked. */
  public CompletableFuture<Set<Hash>> among(List<Hash> tags) {
    if (!SameRelease.isFinished()) {
      return CompletableFuture.completedFuture(Set.of());
    }
    return EveryLane.ask(
            working, lane -> EveryLane.inPages(tags, TAGS_IN_PAGE, page -> ask(lane, page)))
        .thenApply(pages -> pages.stream().flatMap(List::stream).collect(Collectors.toSet()));
  }

  private CompletableFuture<List<Hash>> ask(int lane, List<Hash> tags) {
    return questions
        .ask(lane, COUNTED, out -> out.list(tags))
        .thenApply(reply -> reply.list(PLACES, place -> tags.get((int) place.number())));
  }

  /** The leader's side. */
  public static void serveOn(Leaders leaders, LaneAnswers answers) {
    leaders.serve(
        COUNTED,
        BoundedReads.ofList(
            leaders.loop(),
            request -> {
              List<Hash> tags =
                  Decoder.parse(request.body(), in -> in.list(TAGS_IN_PAGE, Hash::decode));
              answers.whenWhole(
                  request,
                  _ -> true,
                  (store, _) -> placesOfCounted(store.archive(), tags),
                  found ->
                      found.ifPresentOrElse(
                          places ->
                              answers.reply(
                                  request,
                                  out ->
                                      Json.<Integer>writeList(
                                          out, PLACES, places, JsonGenerator::writeNumber)),
                          () -> request.decline("the lane's counts are being repaired")));
            }));
  }

  private static Optional<List<Integer>> placesOfCounted(Archive archive, List<Hash> tags) {
    long window = archive.sealedWindows() - 1;
    List<Integer> places = new ArrayList<>();
    for (int place = 0; place < tags.size() && window >= 0; place++) {
      Optional<Long> count =
          archive.countProof(tags.get(place), window).map(proof -> proof.count());
      if (count.isEmpty()) {
        return Optional.empty();
      } else if (count.get() > 0) {
        places.add(place);
      }
    }
    return Optional.of(places);
  }
}
