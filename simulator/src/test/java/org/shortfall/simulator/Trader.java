package org.shortfall.simulator;

import static org.shortfall.simulator.Timeline.MS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.shortfall.model.Answer;
import org.shortfall.model.Decimals;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.service.AccountRefs;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.NameIds;
import org.shortfall.protocol.service.Receipt;
import org.shortfall.protocol.service.Reply;

/** A client at one site. It sends fills out of order, at two sites and again much later, and reads with its token. */
final class Trader {
    /** Every copy of a fill states the time of its first sending, or the shard would suspect a reused number. */
    private record Trade(int account, int fill, long sequence, long timeNs) {
        Trade madeAt(long nowNs) {
            return new Trade(account, fill, sequence, Timeline.START_WALL_NS + nowNs);
        }
    }

    /** The sites that it uses; the first is its own. */
    List<Machine> sites;

    boolean trading = true;

    private final String source;
    private final Timeline timeline;
    private final Network network;
    private final Judge judge;
    private final List<Trade> unsent = new ArrayList<>();
    private final List<Trade> acknowledged = new ArrayList<>();
    private int batchesInFlight;
    private long token;

    Trader(int number, List<Machine> sites, Timeline timeline, Network network, Judge judge) {
        this.source = "venue-" + number;
        this.sites = sites;
        this.timeline = timeline;
        this.network = network;
        this.judge = judge;
        for (int account = number; account < Firm.TRADERS; account += 3) {
            for (int fill = 0; fill < Firm.FILLS_PER_TRADER; fill++) {
                unsent.add(new Trade(account, fill, unsent.size(), 0));
            }
        }
        Collections.shuffle(unsent, timeline.random);
        token = judge.newestPosition();
        timeline.every(5 * MS, 45 * MS, this::trade);
        timeline.every(2 * MS, 30 * MS, this::read);
    }

    boolean isSettled() {
        return batchesInFlight == 0;
    }

    void resendEverything() {
        sendUntilAcknowledged(List.copyOf(acknowledged));
    }

    private void trade() {
        if (!trading) {
            return;
        }
        List<Trade> batch = new ArrayList<>();
        if (!unsent.isEmpty()) {
            batch.add(unsent.removeLast().madeAt(timeline.nowNs()));
        }
        if (!acknowledged.isEmpty() && (batch.isEmpty() || timeline.chance(0.3))) {
            batch.add(timeline.any(acknowledged));
        }
        if (!batch.isEmpty()) {
            sendUntilAcknowledged(batch);
        }
        if (!batch.isEmpty() && timeline.chance(0.2)) {
            send(timeline.any(sites), batch, () -> {});
        }
    }

    private void sendUntilAcknowledged(List<Trade> batch) {
        batchesInFlight++;
        attempt(pickSite(), batch, new boolean[1]);
    }

    private void attempt(Machine site, List<Trade> batch, boolean[] done) {
        send(site, batch, () -> {
            if (!done[0]) {
                done[0] = true;
                batchesInFlight--;
                acknowledged.addAll(batch);
            }
        });
        timeline.after(timeline.between(200 * MS, 600 * MS), () -> {
            if (!done[0]) {
                attempt(timeline.any(sites), batch, done);
            }
        });
    }

    private void send(Machine site, List<Trade> batch, Runnable onAcknowledged) {
        batch.forEach(trade -> judge.onSent(trade.account(), trade.fill()));
        long sentAtNs = timeline.nowNs();
        site.call(service -> service.submit(
                postings(batch, service.names()),
                true,
                Reply.of(
                        receipt -> {
                            Judge.require(
                                    !network.isolatedSince(site.site, sentAtNs),
                                    "Minority",
                                    () -> "site " + site.site + " acknowledged alone");
                            accept(site, batch, receipt);
                            onAcknowledged.run();
                        },
                        this::requireRetriable)));
    }

    private void accept(Machine site, List<Trade> batch, Receipt receipt) {
        token = Math.max(token, receipt.position());
        for (int row = 0; row < batch.size(); row++) {
            judge.onAcknowledged(
                    batch.get(row).account(),
                    batch.get(row).fill(),
                    receipt.outcomes()[row],
                    receipt.reasons().getOrDefault(row, ""),
                    receipt.position());
        }
        for (int row = 0; row < batch.size(); row++) {
            Answer answer =
                    receipt.answers().answer(row, Firm.account(batch.get(row).account()));
            judge.onAnswer(site.site, answer, receipt.position());
            judge.count(answer);
        }
    }

    private Postings postings(List<Trade> batch, NameIds names) {
        Postings postings = new Postings(Postings.Type.FILLS, batch.size());
        for (Trade trade : batch) {
            postings.addFill(
                    ref(postings, names, NameSpace.SOURCE, source),
                    trade.sequence(),
                    ref(postings, names, NameSpace.ACCOUNT, Firm.account(trade.account())),
                    ref(postings, names, NameSpace.BOOK, "book-" + trade.fill() % 3),
                    ref(postings, names, NameSpace.INSTRUMENT, Firm.TALLY),
                    Firm.quantity(trade.fill()),
                    Decimals.ONE,
                    trade.timeNs());
        }
        return postings;
    }

    static int ref(Postings postings, NameIds names, NameSpace space, String name) {
        int id = names.idOf(space, name);
        return id == NameIds.UNKNOWN ? postings.addLiteral(name) : id;
    }

    private void read() {
        Gate gate = timeline.any(List.of(Gate.after(token), Gate.after(token), Gate.CONFIRMED, Gate.STALE_OK));
        long leastPosition = gate.mode() == Gate.Mode.AFTER ? token : judge.newestPosition();
        String account = Firm.account(timeline.random.nextInt(Firm.ACCOUNTS));
        Machine site = pickSite();
        site.call(service -> service.read(
                AccountRefs.named(List.of(account)),
                gate,
                Reply.of(
                        answers -> {
                            Judge.require(answers.has(0), "Ordered", () -> account + " was called unknown");
                            Answer answer = answers.answer(0, account);
                            judge.onAnswer(
                                    site.site,
                                    answer,
                                    gate.mode() == Gate.Mode.STALE_OK && answer.stale() ? 0 : leastPosition);
                            judge.count(answer);
                            token = Math.max(token, answer.tag().position());
                        },
                        this::requireRetriable)));
    }

    private Machine pickSite() {
        return timeline.chance(0.7) ? sites.getFirst() : timeline.any(sites);
    }

    private void requireRetriable(Failure failure) {
        Judge.require(
                (judge.heapsMayFill && failure.cause() == Failure.Cause.FULL)
                        || failure.cause() == Failure.Cause.UNAVAILABLE,
                "Saved",
                () -> "a good call was rejected: " + failure);
    }
}
