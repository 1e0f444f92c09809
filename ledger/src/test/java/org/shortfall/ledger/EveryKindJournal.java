package org.shortfall.ledger;

import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.shortfall.model.Account;
import org.shortfall.model.AccountChange;
import org.shortfall.model.ActionDate;
import org.shortfall.model.Alias;
import org.shortfall.model.Booking;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Charge;
import org.shortfall.model.CloseSource;
import org.shortfall.model.CorrectionSent;
import org.shortfall.model.CutOff;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dismissal;
import org.shortfall.model.DisputedAction;
import org.shortfall.model.Dividend;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.FillCorrection;
import org.shortfall.model.FillTrace;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.HouseRates;
import org.shortfall.model.Input;
import org.shortfall.model.InputKind;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.IssueToken;
import org.shortfall.model.Kind;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.Method;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.OrderFill;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.Quantity;
import org.shortfall.model.Rates;
import org.shortfall.model.RatesChange;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.RevokeToken;
import org.shortfall.model.Role;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Schedule;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionDeclarations;
import org.shortfall.model.SessionProgress;
import org.shortfall.model.SessionReport;
import org.shortfall.model.SettledRange;
import org.shortfall.model.Side;
import org.shortfall.model.SourceGap;
import org.shortfall.model.Split;
import org.shortfall.model.Stated;
import org.shortfall.model.StatedTerms;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.StrayAmendment;
import org.shortfall.model.SupersededDefinition;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.TermsDismissal;
import org.shortfall.model.TermsDoubt;
import org.shortfall.model.Tick;
import org.shortfall.model.Times;
import org.shortfall.model.UnbookedAmendment;
import org.shortfall.model.UnbookedReport;
import org.shortfall.model.UnknownTime;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.EntryTime;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Timed;

/**
 * Some weeks of a small firm, with every {@link InputKind}. Most inputs are plausible, so that they are taken and leave
 * state behind. Each seed favours a few kinds and leaves out many, so that what they leave piles up.
 */
final class EveryKindJournal {
    static final List<String> ACCOUNTS = List.of("A", "B", "C", "LATE");

    private static final LocalDate FIRST_DAY = LocalDate.of(2026, 3, 2);
    private static final long DAY_NS = Duration.ofDays(1).toNanos();
    private static final long SECOND_NS = Duration.ofSeconds(1).toNanos();
    private static final List<String> STOCKS = List.of("ELM", "ELM", "ELM", "OAK", "SAP", "ASH");
    private static final String OPTION_ON_NOTHING = "YEW   260619C00100000";

    /** The one that is left out means nothing unless it follows a correction, so it comes only in a seed that favours it. */
    private static final List<InputKind> KINDS = Stream.of(InputKind.values())
            .filter(kind -> kind != InputKind.CORRECTION_SENT)
            .toList();

    private static final List<InputKind> TRADES =
            List.of(InputKind.FILL, InputKind.FILL, InputKind.EXECUTION, InputKind.TICK);

    private final Random random;
    private final List<InputKind> favoured;
    private final List<InputKind> others;
    private final List<Fill> fills = new ArrayList<>();
    private final List<ExecutionId> executions = new ArrayList<>();
    private final List<Input> sent = new ArrayList<>();
    private CutOff cutOff = new CutOff("A", DAY_NS, false, false);
    private String inDoubt = "A";
    private long doubtedAt = 1;
    private int statements;
    private long nowNs = FIRST_DAY.toEpochDay() * DAY_NS + DAY_NS / 2;
    private long sequence;
    private long position;

    private EveryKindJournal(int seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        int turn = seed % InputKind.values().length;
        InputKind first = turn < KINDS.size() ? KINDS.get(turn) : InputKind.CORRECTION_SENT;
        favoured = List.of(first, first, first, pick(KINDS), pick(KINDS));
        others = KINDS.stream().filter(_ -> random.nextBoolean()).toList();
    }

    static List<Body> of(int seed, int length) {
        EveryKindJournal journal = new EveryKindJournal(seed);
        List<Body> bodies = new ArrayList<>();
        while (bodies.size() < length) {
            Body body = bodies.isEmpty() ? journal.firm() : journal.body();
            journal.position += body instanceof Timed ? 0 : body.inputCount();
            bodies.add(body);
        }
        return bodies;
    }

    private Body firm() {
        List<Input> inputs = new ArrayList<>(List.of(Inputs.currency("EUR", 1)));
        Stream.of("ELM", "OAK", "SAP", "OIL").map(this::terms).forEach(inputs::add);
        for (int i = 0; i < 4; i++) {
            inputs.add(terms(option(i)));
        }
        inputs.add(Account.complete("A", Method.RULES, BigDecimal.valueOf(50_000)));
        inputs.add(Account.complete("B", Method.PORTFOLIO, BigDecimal.valueOf(50_000)));
        inputs.add(Account.complete("C", Method.RULES, BigDecimal.ZERO));
        inputs.add(schedule());
        inputs.add(AccountChange.ofSchedule("C", "HOUSE").statedAt(nowNs));
        return new Records(random.nextLong(), inputs);
    }

    private Schedule schedule() {
        return new Schedule(
                "HOUSE",
                List.of(new Schedule.Row(
                        Schedule.Target.INSTRUMENT, pick(STOCKS), HouseRates.ofLongRate(random.nextLong(ONE)))));
    }

    private Body body() {
        return switch (random.nextInt(12)) {
            case 0 -> {
                nowNs += pick(List.of(SECOND_NS, 6 * SECOND_NS, DAY_NS / 5, DAY_NS, 3 * DAY_NS));
                yield new EntryTime(nowNs);
            }
            case 1, 2 -> epoch();
            case 3 -> Inputs.fills(Stream.generate(this::fill).limit(3).toList());
            default -> {
                List<Input> inputs = Stream.generate(this::input)
                        .limit(1 + random.nextInt(5))
                        .toList();
                sent.addAll(inputs);
                yield new Timed(
                        nowNs,
                        new Records(
                                random.nextLong(),
                                inputs.stream().map(this::dated).toList()));
            }
        };
    }

    private Epoch epoch() {
        nowNs += SECOND_NS / 20;
        Marks.Builder marks = new Marks.Builder(9);
        for (int id = 1; id < 9; id++) {
            if (random.nextInt(3) == 0) {
                marks.add(id, near(id < 5 ? 100 : 6), nowNs);
            }
        }
        return Epoch.of(nowNs, marks.build());
    }

    private Input input() {
        position++;
        int draw = random.nextInt(20);
        if (draw == 0 && !sent.isEmpty()) {
            return pick(sent);
        } else if (draw == 1) {
            return conflict();
        }
        InputKind kind = pick(draw < 7 ? TRADES : draw < 14 ? favoured : others);
        return random.nextBoolean() ? input(kind) : preparing(kind);
    }

    /** Some kinds are taken only after another input. */
    private Input preparing(InputKind kind) {
        return switch (kind) {
            case STATEMENT_ADJUSTMENT -> input(InputKind.CUT_OFF);
            case CORRECTION_SENT -> input(InputKind.EXECUTION_CORRECTION);
            case TERMS_DISMISSAL -> terms(OPTION_ON_NOTHING);
            case BOOKING -> random.nextInt(3) == 0 ? input(InputKind.CUT_OFF) : fillBeforeCutOff();
            default -> input(kind);
        };
    }

    private Input fillBeforeCutOff() {
        inDoubt = cutOff.account();
        doubtedAt = position;
        return new Fill("venue", ++sequence, inDoubt, "", "ELM", quantity(), near(100), cutOff.timeNs() - 1);
    }

    private Input conflict() {
        ExecutionId id = recentExecution();
        inDoubt = id.account();
        doubtedAt = position;
        return new Execution(id, "", "ELM", 77, near(100), nowNs);
    }

    /** There is no default, so that a new kind does not compile until it is here. */
    private Input input(InputKind kind) {
        String name = instrument();
        return switch (kind) {
            case ACCOUNT -> Account.complete(account(), pick(List.of(Method.values())), BigDecimal.valueOf(50_000));
            case ACCOUNT_CHANGE -> new AccountChange(account(), pick(List.of(Method.values())), null, 3 * ONE / 2);
            case ALIAS -> new Alias(name, "ALIAS" + random.nextInt(4), pastNs());
            case BOOKING -> new Booking(inDoubt, doubtedAt, "ann", "it is another trade");
            case CASH_MOVEMENT ->
                new CashMovement(
                        "bank",
                        ++sequence,
                        account(),
                        amount(),
                        pick(List.of("USD", "EUR")),
                        pastNs(),
                        sequence % 3 == 0 ? CashMovement.Purpose.TRANSFER : null);
            case CLOSE_SOURCE -> new CloseSource(pick(List.of("old", "old", "old", "bank")));
            case CUT_OFF -> {
                cutOff = new CutOff(account(), pastNs(), random.nextBoolean(), random.nextInt(3) == 0);
                yield cutOff;
            }
            case DELIVERY -> new Delivery("venue", ++sequence, account(), "", option(), quantity(), pastNs());
            case DISMISSAL -> new Dismissal(inDoubt, doubtedAt, "ann", "it is nothing");
            case DISPUTED_ACTION ->
                new DisputedAction(
                        pick(STOCKS), DisputedAction.Sort.SPLIT, random.nextInt(3) + ":7", random.nextBoolean());
            case ACTION_DATE ->
                ActionDate.of(pick(STOCKS), LocalDate.ofEpochDay(1 + random.nextInt(3)), ZoneOffset.UTC);
            case SUPERSEDED_DEFINITION -> new SupersededDefinition(InstrumentChange.of(Inputs.stock(pick(STOCKS), 10)));
            case TERMS_DOUBT -> new TermsDoubt(pick(STOCKS), random.nextBoolean() ? "" : "long_rate", false);
            case DIVIDEND ->
                new Dividend(
                        "vendor",
                        ++sequence,
                        pick(STOCKS),
                        random.nextLong(1, 99) * ONE / 100,
                        nowNs - random.nextLong(-2, 60) * DAY_NS,
                        false,
                        sequence % 4 != 0,
                        sequence % 3 == 0 ? 0 : nowNs + 2 * DAY_NS);
            case EXECUTION -> execution();
            case EXECUTION_ALIAS ->
                new ExecutionAlias(amending(), recentExecution().execId());
            case EXECUTION_BUST ->
                new ExecutionBust(amending(), recentExecution().execId());
            case EXECUTION_CORRECTION ->
                new ExecutionCorrection(amending(), recentExecution().execId(), "", 5, near(100), pastNs());
            case EXPIRY -> {
                String option = option();
                long price = price(option);
                yield sequence % 3 == 0
                        ? new Expiry(option, 0)
                        : new Expiry(option, price).fixedAt(100 * ONE + (option.charAt(12) == 'C' ? price : -price));
            }
            case FILL -> fill();
            case FILL_BUST -> new FillBust("fixes", ++sequence, recentFill());
            case FILL_CORRECTION -> {
                Fill fill = recentFill();
                yield new FillCorrection("fixes", ++sequence, fill, quantity(), price(fill.instrument()));
            }
            case GAP_DISMISSAL -> new GapDismissal(session(), "ann", "nothing was lost");
            case INSTRUMENT -> terms(name);
            case INSTRUMENT_CHANGE ->
                InstrumentChange.ofRates(name, RatesChange.of(random.nextLong(ONE / 4, ONE), null));
            case ISSUE_TOKEN -> new IssueToken(token(), IssueToken.hashOf("" + ++sequence), Set.of(Role.ADMIN));
            case LOAD_NOTICE -> new LoadNotice(account(), nowNs / DAY_NS * DAY_NS, random.nextBoolean());
            case OPENING_POSITION ->
                new OpeningPosition(account(), book(), name, quantity(), name.equals("OIL") ? price(name) : null);
            case OPTION_ADJUSTMENT ->
                new OptionAdjustment(
                        option(), null, null, null, Multiplier.of(150), pick(List.of(0L, soonNs())), nowNs);
            case ORDER_FILL -> new OrderFill(execution(), "order" + random.nextInt(3));
            case PRICE_CONFIRMATION -> new PriceConfirmation(name, "ann", "it is right", nowNs);
            case PRICE_OVERRIDE -> new PriceOverride(name, price(name), "ann", "a bad print", nowNs);
            case PRICE_RELEASE -> new PriceRelease(name, "ann", "the feed is right");
            case REPORT_DETAILS ->
                new ReportDetails(
                        random.nextBoolean() ? recentExecution() : amending(),
                        random.nextBoolean(),
                        List.of(new Charge(pick(List.of("commission", "fee")), pick(List.of("", "EUR")), amount())),
                        random.nextBoolean(),
                        null,
                        random.nextBoolean() ? null : "o" + random.nextInt(3),
                        random.nextBoolean());
            case CORRECTION_SENT ->
                new CorrectionSent(
                        recentCorrection(), "V" + random.nextInt(2), random.nextInt(2), nowNs - 1, nowNs, List.of());
            case FILL_TRACE ->
                FillTrace.of(
                        (Execution) input(InputKind.EXECUTION),
                        "o" + random.nextInt(3),
                        pick(List.of(FillTrace.Form.values())),
                        random.nextBoolean());
            case REVOKE_TOKEN -> new RevokeToken(token());
            case SCENARIOS ->
                new Scenarios(
                        option(),
                        random.longs(Scenarios.POINTS, -ONE, ONE).boxed().toList(),
                        random.nextBoolean() ? null : 100 * ONE);
            case SPAN_PART -> pick(SpanFilesTest.file(random.nextInt(2), 900, "USD"));
            case SCHEDULE -> schedule().statedAt(Times.toInstant(nowNs));
            case SESSION_DECLARATIONS ->
                new SessionDeclarations(List.of(new SessionDeclarations.Declaration(
                        "drop", session(), "main", pick(List.of("always", "none")), List.of(), List.of("A*"))));
            case SESSION_PROGRESS ->
                new SessionProgress(
                        "drop",
                        session(),
                        pick(List.of("a1", "b1")),
                        random.nextInt(3),
                        position,
                        pick(List.of(SessionProgress.State.values())),
                        SessionBookmark.START,
                        List.of(3L - random.nextInt(4)),
                        null);
            case SESSION_REPORT ->
                new SessionReport(
                        "drop",
                        session(),
                        pick(List.of("a1", "b1")),
                        pick(List.of(SessionReport.State.values())),
                        random.nextInt(9),
                        List.of(position));
            case SETTLED_RANGE -> new SettledRange("venue", sequence / 2, sequence / 2 + 5);
            case SOURCE_GAP -> new SourceGap("drop", session(), pick(List.of("", "messages are missing")));
            case SPLIT -> new Split("vendor", ++sequence, pick(STOCKS), pick(List.of(3L, 4L, 1L)), 2, soonNs(), nowNs);
            case STATED_TERMS -> new StatedTerms(recentExecution(), name, "kind=stock");
            case STATEMENT_ADJUSTMENT ->
                new StatementAdjustment(
                        cutOff.account(),
                        cutOff.timeNs(),
                        position - 1,
                        random.nextLong(),
                        0,
                        random.nextInt(5) > 0,
                        List.of(new StatementAdjustment.OfPosition(book(), pick(STOCKS), quantity(), 0)),
                        List.of(new StatementAdjustment.OfCash("USD", amount())),
                        "ann",
                        "the statement");
            case SYMBOL_CHANGE -> new SymbolChange(pick(List.of("ELM", "OAK")), pick(List.of("ASH", "FIR")), pastNs());
            case TERMS_DISMISSAL ->
                new TermsDismissal(
                        pick(List.of(option(), OPTION_ON_NOTHING)), random.nextInt(4) == 0, "ann", "they stand");
            case STRAY_AMENDMENT ->
                new StrayAmendment(
                        (UnbookedAmendment) input(InputKind.UNBOOKED_AMENDMENT), List.of("e" + (sequence + 1)));
            case TICK -> new Tick(name, price(name), pastNs(), random.nextInt(5) == 0);
            case UNBOOKED_AMENDMENT ->
                new UnbookedAmendment((UnbookedReport) input(InputKind.UNBOOKED_REPORT), today(), "5 at 7");
            case UNBOOKED_REPORT ->
                new UnbookedReport("drop", today(), "e" + (sequence + 2), account(), Side.BUY, name, "it has no price");
            case UNKNOWN_TIME -> new UnknownTime(account(), pastNs(), nowNs);
        };
    }

    private Instrument terms(String name) {
        boolean isOption = name.length() > 12;
        Kind kind = isOption
                ? name.charAt(12) == 'C' ? Kind.CALL : Kind.PUT
                : name.equals("OIL") ? Kind.FUTURE : Kind.STOCK;
        return new Instrument(
                name,
                kind,
                (isOption ? 6 : 100) * ONE,
                kind == Kind.STOCK ? 1 : 100,
                isOption ? name.substring(0, 6).strip() : null,
                isOption ? 100 * ONE : 0,
                isOption ? LocalDate.parse("20" + name.substring(6, 12), DateTimeFormatter.BASIC_ISO_DATE) : null,
                kind == Kind.FUTURE ? 500 * ONE : 0,
                Rates.DEFAULT,
                Instrument.ALWAYS_LIQUID,
                name.equals("SAP") ? "EUR" : "USD",
                name.equals("SAP") ? "manual" : "main");
    }

    private Fill fill() {
        String name = instrument();
        fills.add(new Fill("venue", ++sequence, account(), book(), name, quantity(), price(name), pastNs()));
        return fills.getLast();
    }

    private Fill recentFill() {
        return fills.isEmpty() || random.nextInt(6) == 0 ? fill() : pick(fills);
    }

    private Execution execution() {
        String name = instrument();
        executions.add(new ExecutionId(
                "drop",
                today().minusDays(random.nextInt(2)),
                "e" + ++sequence,
                account(),
                pick(List.of(Side.values()))));
        return new Execution(executions.getLast(), book(), name, 1 + random.nextInt(20), price(name), pastNs());
    }

    private ExecutionId recentExecution() {
        return executions.isEmpty() ? execution().id() : executions.getLast();
    }

    private ExecutionId recentCorrection() {
        return sent.reversed().stream()
                .flatMap(input -> input instanceof ExecutionCorrection each ? Stream.of(each.id()) : Stream.empty())
                .findFirst()
                .orElseGet(this::recentExecution);
    }

    /** The id of a new report about the latest execution. */
    private ExecutionId amending() {
        ExecutionId trade = recentExecution();
        return new ExecutionId("drop", trade.tradeDate(), "e" + ++sequence, trade.account(), trade.side());
    }

    private String instrument() {
        return pick(List.of(pick(STOCKS), pick(STOCKS), pick(STOCKS), option(), option(), "OIL"));
    }

    private String option() {
        return option(random.nextInt(6));
    }

    private static String option(int number) {
        return "%-6s%s%s00100000"
                .formatted(number % 3 == 2 ? "OAK" : "ELM", number < 3 ? "260306" : "260619", "CP".charAt(number % 2));
    }

    private long price(String instrument) {
        return near(instrument.length() > 12 ? 6 : 100);
    }

    /** Now and then it is a misprint. */
    private long near(long price) {
        return price * ONE / 100 * pick(List.of(100, 100, 100, 100, 101, 99, 97, 104, 45, 220));
    }

    private Quantity quantity() {
        return new Quantity(pick(List.of(1, 1, 3, 10, 100, -1, -7, -100)) * Quantity.ONE);
    }

    private BigDecimal amount() {
        return BigDecimal.valueOf(random.nextInt(-50_000, 90_000), 2);
    }

    private long pastNs() {
        return nowNs - pick(List.of(0L, 0L, 0L, 2 * SECOND_NS, DAY_NS / 24, DAY_NS, random.nextLong(70 * DAY_NS)));
    }

    private long soonNs() {
        return random.nextInt(3) == 0 ? nowNs + DAY_NS : pastNs();
    }

    private LocalDate today() {
        return LocalDate.ofEpochDay(nowNs / DAY_NS);
    }

    private String account() {
        return pick(ACCOUNTS);
    }

    private String book() {
        return pick(List.of("", "", "hedge"));
    }

    private String session() {
        return "session" + random.nextInt(2);
    }

    private String token() {
        return "token" + random.nextInt(3);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Edits take turns with rows that are dated in the past, some of which are superseded. */
    private Input dated(Input input) {
        return input instanceof Stated<?> row && ++statements % 2 == 0
                ? row.statedAt(nowNs - statements % 7 * Times.NS_PER_DAY / 4)
                : Stated.asEdit(input);
    }
}
