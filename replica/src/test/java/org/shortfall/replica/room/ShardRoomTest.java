package org.shortfall.replica.room;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.LedgerListener;
import org.shortfall.ledger.backoffice.firm.IssuedTokens;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.model.Account;
import org.shortfall.model.Alias;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.IssueToken;
import org.shortfall.model.Method;
import org.shortfall.model.Quantity;
import org.shortfall.model.Role;
import org.shortfall.model.Scope;
import org.shortfall.model.SettledRange;
import org.shortfall.model.SpanPart;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;
import org.shortfall.model.span.SpanHeader;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.SharedNumbers;
import org.shortfall.protocol.StampRequest;
import org.shortfall.protocol.service.Failure;
import org.shortfall.storage.identities.IdentityStore;

class ShardRoomTest {
    private static final long MIB = 1 << 20;
    private static final List<String> NAMES = List.of("a1", "b1", "c1");
    private static final Fill FILL = new Fill("venue", 1, "A", "", "ACME", 1, 1, 1);

    private final List<Member> members = List.of(new Member(0), new Member(1), new Member(2));
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Ledger ledger =
            new Ledger(1, tasks::add, List.of(tasks::add), new LedgerListener() {}, IdentityStore.temporary());
    private long nowNs;

    /** A node with a heap of 4 GiB, whose snapshots take 100 MiB. */
    private static final class Member implements Heap {
        final ShardRoom room;
        final List<Long> historyDropped = new ArrayList<>();
        long sizeBytes = 4096 * MIB;
        long liveBytes = 100 * MIB;
        long garbageBytes;
        int shortages;
        long diskBytes = 10_000 * MIB;
        Runnable afterCollection = () -> {};

        Member(int self) {
            Footprint footprint = new Footprint(100 * MIB, 100 * MIB, 0);
            room = new ShardRoom(
                    NAMES,
                    self,
                    new HeapRoom(this, () -> 1000),
                    new DiskRoom(() -> diskBytes, () -> footprint, Runnable::run, historyDropped::add),
                    _ -> {},
                    () -> shortages++);
        }

        @Override
        public long sizeBytes() {
            return sizeBytes;
        }

        @Override
        public long freeBytes() {
            return sizeBytes() - liveBytes - garbageBytes;
        }

        @Override
        public boolean canFree(long bytes) {
            garbageBytes = freeBytes() < bytes ? 0 : garbageBytes;
            boolean isFree = freeBytes() >= bytes;
            afterCollection.run();
            return isFree;
        }
    }

    @BeforeEach
    void openAShard() {
        apply(records(Instrument.stock("ACME", 1), FILL));
    }

    private void apply(Body body) {
        ledger.apply(ByteBuffer.wrap(body.encode()));
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    @Test
    void oneFullHeapIsOneFailedNodeWhichPausesBeforeItRunsOut() {
        Member full = members.get(2);
        full.liveBytes = 3100 * MIB;
        review(members);
        assertThat(members).allMatch(member -> refusal(member, records(FILL)) == null);
        assertThat(full.room.mustPause(true)).isFalse();

        full.liveBytes = 3400 * MIB;
        assertThat(full.room.mustPause(false)).isTrue();
        nowNs += 3_000_000_000L;
        review(members.subList(1, 3));
        assertThat(members.get(1).room.shortage()).contains("heap is nearly full at c1");
        assertThat(full.room.mustPause(false)).as("with inputs left to apply").isTrue();
        assertThat(full.room.mustPause(true)).isTrue();
        assertThat(full.room.mustPause(true)).as("in a shard that is full").isFalse();
    }

    @Test
    void theFirstToReplayAFullShardComesBackOnceAPeerOfItsSizeIsFull() {
        Member first = members.get(2);
        first.liveBytes = 3400 * MIB;
        review(members);
        assertThat(first.room.mustPause(false)).isTrue();

        members.get(1).liveBytes = 3400 * MIB;
        review(members);
        assertThat(first.room.mustPause(false)).isFalse();

        nowNs += 3_000_000_000L;
        review(List.of(members.getFirst(), first));
        assertThat(first.room.mustPause(false)).as("after that peer has gone").isFalse();
    }

    @Test
    void butASmallerHeapStaysAsideWhenItsPeersAreFull() {
        Member small = members.get(2);
        small.sizeBytes = 2048 * MIB;
        small.liveBytes = 1700 * MIB;
        review(members);
        assertThat(small.room.mustPause(false)).isTrue();

        members.subList(0, 2).forEach(member -> member.liveBytes = 3400 * MIB);
        review(members);
        assertThat(small.room.mustPause(false)).isTrue();
    }

    @Test
    void aNodePassesInputsOnUntilItStepsAsideOrItsShardIsFull() {
        Member full = members.get(2);
        Supplier<Optional<String>> refusal = () -> full.room.lackOfOwnRoom(List.of(FILL), (_, _) -> 0);
        full.liveBytes = 3100 * MIB;
        review(members);
        assertThat(refusal.get()).isEmpty();

        full.liveBytes = 3400 * MIB;
        assertThat(full.room.mustPause(true)).isTrue();
        assertThat(refusal.get()).hasValue("the heap is nearly full at c1, so it has stepped aside: use another node");

        full.liveBytes = 3100 * MIB;
        members.get(1).liveBytes = 3100 * MIB;
        review(members);
        assertThat(refusal.get()).hasValueSatisfying(why -> assertThat(why).contains("the shard takes only prices"));
    }

    @Test
    void twoFullHeapsMakeEveryNodeRefuseByNameUntilOneHasRoom() {
        members.get(1).liveBytes = 3100 * MIB;
        members.get(2).liveBytes = 3100 * MIB;
        review(members);
        assertThat(members).allSatisfy(member -> {
            assertThat(refusal(member, records(FILL)).cause()).isEqualTo(Failure.Cause.FULL);
            assertThat(member.room.shortage()).contains("heap is nearly full at b1, c1");
            assertThat(member.shortages).isOne();
        });

        members.get(2).liveBytes = 3000 * MIB;
        review(members);
        assertThat(members.getFirst().room.shortage()).isNotEmpty();
        members.get(2).liveBytes = 2800 * MIB;
        review(members);
        assertThat(members.getFirst().room.shortage()).isEmpty();
    }

    @Test
    void aFullShardTakesNoMoreOfAnothersNumbers() {
        Body numbers = new SharedNumbers(2, 2, 0, 0, List.of("venue"), new long[1], new long[] {1L << 40});
        review(members);
        assertThat(refusal(members.getFirst(), numbers)).isNull();
        members.forEach(member -> member.liveBytes = 3100 * MIB);
        review(members);
        assertThat(refusal(members.getFirst(), numbers)).isNotNull();
        assertThat(refusal(members.getFirst(), SharedNumbers.none(2, 2))).isNull();
    }

    @Test
    void butItDoesFromAShardForWhichItKeepsABacklogUntilThatIsHeard() {
        apply(new Activation(Version.V5));
        apply(SharedNumbers.none(1, 3));
        apply(records(Account.complete("A", Method.RULES, BigDecimal.ZERO)));
        int count = 70 * 4096;
        for (int from = 0; from < count; from += Records.MAX_INPUTS) {
            apply(new Records(
                    2 + from,
                    IntStream.range(from, from + Records.MAX_INPUTS)
                            .<Input>mapToObj(n -> new Fill("many", n, "A", "", "ACME", 1, 1, 1))
                            .toList()));
        }
        Body second = new SharedNumbers(2, 3, count, 0, List.of("other"), new long[1], new long[] {1});
        Body third = new SharedNumbers(3, 3, 0, 0, List.of("other"), new long[1], new long[] {2});
        members.forEach(member -> member.liveBytes = 3100 * MIB);
        review(members);
        assertThat(refusal(members.getFirst(), second)).isNull();

        apply(second);
        assertThat(refusal(members.getFirst(), second)).isNotNull();
        assertThat(refusal(members.getFirst(), third)).isNull();

        members.forEach(member -> member.liveBytes = 3800 * MIB);
        review(members);
        assertThat(refusal(members.getFirst(), third)).isNotNull();
    }

    @Test
    void splitsAreTakenUntilMostOfTheReserveIsGone() {
        Body split = records(new Split("actions", 1, "ACME", 2, 1, 1, 2));
        members.get(1).liveBytes = 3600 * MIB;
        members.get(2).liveBytes = 3600 * MIB;
        review(members);
        assertThat(members.getFirst().room.refusalOf(split, ledger)).isNull();

        members.get(2).liveBytes = 3800 * MIB;
        review(members);
        assertThat(members).allSatisfy(member -> {
            assertThat(refusal(member, split).message()).contains("full at c1", "no more splits");
            assertThat(member.room.refusalOf(records(new Tick("ACME", 1, 1)), ledger))
                    .isNull();
        });
    }

    @Test
    void garbageOnlyDelaysInputsAndAQuerysPeakRefusesNone() {
        Member first = members.getFirst();
        first.garbageBytes = 3600 * MIB;
        first.room.review(nowNs);
        assertThat(refusal(first, records(FILL)).cause()).isEqualTo(Failure.Cause.UNAVAILABLE);
        review(members);
        assertThat(refusal(first, records(FILL))).isNull();

        first.liveBytes = 3200 * MIB;
        assertThat(first.room.heap().canKeepLending()).isFalse();
        assertThat(first.room.heap().canLend(500 * MIB)).isFalse();
        assertThat(first.room.heap().canLend(300 * MIB)).isTrue();
        first.afterCollection = () -> first.liveBytes = 100 * MIB;
        review(members);
        assertThat(refusal(first, records(FILL))).isNull();
    }

    @Test
    void historyGoesFirstAndAShardOutlastsOneFullDisk() {
        Member first = members.getFirst();
        first.diskBytes = 400 * MIB;
        review(members);
        assertThat(first.historyDropped).containsExactly(20 * MIB);
        assertThat(first.room.disk().wantsEarlySnapshots()).isFalse();

        BooleanSupplier replayMayGoOn = first.room.disk().lend();
        first.diskBytes = 290 * MIB;
        review(members);
        assertThat(replayMayGoOn.getAsBoolean()).isFalse();
        assertThat(first.room.disk().wantsEarlySnapshots()).isTrue();
        assertThat(first.room.gauges()).containsEntry("disk_room_bytes", 0L).containsEntry("refusing_inputs", 0L);

        nowNs += 3_000_000_000L;
        review(members.subList(0, 2));
        assertThat(members.get(1).room.shortage()).contains("disk is nearly full at a1");
    }

    @Test
    void aFullShardStillTakesPricesAndWhatFreesRoom() {
        Member first = members.getFirst();
        members.forEach(member -> member.liveBytes = 4000 * MIB);
        review(members);
        Body essential = records(
                new Tick("ACME", 1, 1),
                new Expiry("ACME", 1),
                new Dividend("actions", 2, "ACME", 1, 1),
                new SymbolChange("ACME", "APEX"),
                new Alias("ACME", "ACME.N"),
                new CloseSource("venue"),
                new SettledRange("venue", 0, 9),
                new Dismissal("A", 2, "me", "why"),
                Account.complete("A", Method.RULES, BigDecimal.ZERO));
        assertThat(refusal(first, essential)).isNull();
        assertThat(refusal(first, new StampRequest(0))).isNull();
        assertThat(List.of(
                        postings("A", ""),
                        records(new CloseSource("new")),
                        records(new Tick("ACME", 1, 1), Account.complete("B", Method.RULES, BigDecimal.ZERO)),
                        new Carried(2, 1, 0, Version.V2, List.of(Instrument.stock("NEW", 1)))))
                .allSatisfy(body -> assertThat(refusal(first, body)).isNotNull());
    }

    @Test
    void aFullShardLetsASpanLoadBeAbandoned() {
        members.forEach(member -> member.liveBytes = 4000 * MIB);
        review(members);
        SpanHeader header =
                new SpanHeader("CH", LocalDate.EPOCH, "19700101", LocalDate.EPOCH, Collections.nCopies(16, 0));

        assertThat(refusal(
                        members.getFirst(), records(new SpanPart(header, 1, 3, List.of(), List.of(), List.of(), null))))
                .isNotNull();
        assertThat(refusal(members.getFirst(), records(SpanPart.abandoning(header))))
                .isNull();
    }

    @Test
    void aFullShardTakesWhatShardOneHasAcceptedSoThatNothingWaitsBehindIt() {
        members.forEach(member -> member.diskBytes = 100 * MIB);
        review(members);
        List<Input> terms = List.of(Instrument.stock("NEW", 1));

        assertThat(refusal(members.getFirst(), new Records(1, terms))).isNotNull();
        assertThat(refusal(members.getFirst(), new Carried(2, 1, 0, Version.V2, terms)))
                .isNull();
    }

    @Test
    void aBatchPastALimitOnNamesIsRefusedByName() {
        NameTables known = ledger.names();
        NameLimits limits = new NameLimits(2, 1, 1, 1);
        Function<Body, Map<Integer, String>> past = body -> {
            Map<Integer, String> found = new HashMap<>();
            limits.findRowsPast(body, known, each -> each, found::put);
            return found;
        };
        assertThat(past.apply(postings("B", ""))).isEmpty();
        assertThat(past.apply(new Carried(2, 1, 0, Version.V2, List.of(Instrument.stock("NEW", 1)))))
                .isEmpty();
        assertThat(past.apply(postings("A", "swaps")))
                .isEqualTo(Map.of(0, "book swaps is past the shard's limit of 1 book names"));
        assertThat(past.apply(records(Instrument.stock("NEW", 1))).get(0)).startsWith("instrument NEW");
        assertThat(past.apply(records(new FillBust("busts", 1, FILL))).get(0)).startsWith("source busts");
        Body twoAccounts = records(
                Account.complete("B", Method.RULES, BigDecimal.ZERO),
                Account.complete("C", Method.RULES, BigDecimal.ZERO));
        assertThat(past.apply(twoAccounts)).containsOnlyKeys(1);
        assertThat(past.apply(twoAccounts).get(1)).startsWith("account C");
    }

    @Test
    void tradesLeaveAQuarterOfTheNamesToBeDefined() {
        NameTables known = new NameTables();
        List.of("A", "junk", "more junk").forEach(known.accounts()::intern);
        NameLimits limits = new NameLimits(4, 4, 4, 4);
        Map<Integer, String> found = new HashMap<>();

        limits.findRowsPast(
                records(Account.complete("B", Method.RULES, BigDecimal.ZERO)), known, each -> each, found::put);
        assertThat(found).isEmpty();
        limits.findRowsPast(records(new Fill("venue", 1, "B", "", "ACME", 1, 1, 0)), known, each -> each, found::put);
        assertThat(found.get(0)).contains("define it first");
    }

    @Test
    void pastTheLimitASourceGetsOnlyItsShareOfBooks() {
        NameTables known = new NameTables();
        IntStream.range(0, 8).forEach(i -> known.books().intern("junk " + i));
        NameLimits limits = new NameLimits(8, 8, 8, 8);
        BiPredicate<String, String> admits = (source, book) -> {
            Map<Integer, String> found = new HashMap<>();
            limits.findRowsPast(
                    records(new Fill(source, 1, "A", book, "ACME", 1, 1, 0)), known, each -> each, found::put);
            return found.isEmpty();
        };

        assertThat(admits.test("faulty", "one")).isTrue();
        assertThat(admits.test("faulty", "one")).as("a retry").isTrue();
        assertThat(admits.test("faulty", "two")).isFalse();
        assertThat(admits.test("venue", "swaps")).isTrue();
        assertThat(admits.test("third", "bonds"))
                .as("the reserve of two is spent")
                .isFalse();
    }

    @Test
    void oneSendersBooksLeaveRoomForAnothers() {
        NameTables known = new NameTables();
        List.of("junk", "more junk", "yet more", "the last").forEach(known.books()::intern);
        Map<Integer, String> found = new HashMap<>();

        new NameLimits(4, 4, 4, 4)
                .findRowsPast(
                        records(new Fill("venue", 1, "A", "swaps", "ACME", 1, 1, 0)), known, each -> each, found::put);

        assertThat(found).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "A shard whose heap is spent takes no new instrument, and later firm-wide inputs wait behind it",
            withExceptions = AssertionError.class)
    void aShardWhoseReserveIsSpentStillTakesWhatShardOneHasAccepted() {
        members.forEach(member -> member.liveBytes = member.sizeBytes() - MIB);
        review(members);

        assertThat(refusal(members.getFirst(), new Carried(2, 1, 0, Version.V2, List.of(Instrument.stock("NEW", 1)))))
                .isNull();
    }

    @Test
    void aSenderWithManySourcesLeavesRoomForAnothersBooks() {
        IssuedTokens tokens = new IssuedTokens();
        var _ = tokens.issue(new IssueToken(
                "faulty", IssueToken.hashOf("secret"), Set.of(Role.FILLS), new Scope(List.of("faulty-*"), List.of())));
        NameTables known = new NameTables();
        NameLimits limits = new NameLimits(100, 100, 8, 100);
        Map<Integer, String> found = new HashMap<>();
        for (int i = 0; i < 20; i++) {
            Fill fill = new Fill("faulty-" + i, 1, "A", "junk " + i, "ACME", 1, 1, 0);
            limits.findRowsPast(records(fill), known, tokens::senderOf, found::put);
            if (found.isEmpty()) {
                known.books().intern(fill.book());
            }
            found.clear();
        }

        limits.findRowsPast(
                records(new Fill("venue", 1, "A", "swaps", "ACME", 1, 1, 0)), known, tokens::senderOf, found::put);

        assertThat(found).isEmpty();
    }

    private void review(List<Member> live) {
        for (Member member : live) {
            member.room.heap().review();
            member.room.disk().review();
            member.room.review(nowNs);
        }
        for (Member from : live) {
            live.stream()
                    .filter(to -> !to.equals(from))
                    .forEach(to -> to.room.onReport(members.indexOf(from), from.room.report(), nowNs));
        }
    }

    private @Nullable Failure refusal(Member member, Body body) {
        return member.room.refusalOf(body, ledger);
    }

    private static Body records(Input... inputs) {
        return new Records(1, List.of(inputs));
    }

    private static Body postings(String account, String book) {
        Postings rows = new Postings(Postings.Type.OPENING_POSITIONS, 1);
        rows.addOpeningPosition(
                rows.addLiteral(account), rows.addLiteral(book), rows.addLiteral("ACME"), Quantity.of(1));
        return rows;
    }
}
