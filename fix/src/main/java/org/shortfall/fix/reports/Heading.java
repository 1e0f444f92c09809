package org.shortfall.fix.reports;

import static java.util.Objects.requireNonNullElse;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Charge;
import org.shortfall.model.Decimals;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.Quantity;
import org.shortfall.model.ReportedFigures;
import org.shortfall.model.Side;
import org.shortfall.model.Times;
import org.shortfall.model.UnbookedReport;
import org.shortfall.model.UnknownTime;
import org.shortfall.model.Validator;
import org.shortfall.model.naming.Description;

/**
 * Whose a report is, and how it is known. Each part is read by itself, so that a report that can't be booked still
 * gives all that it can to its doubt.
 */
final class Heading {
    /** CME's busts and corrections name their trade by these last nine characters of its ExecID. */
    private static final Pattern TRADE_NUMBER = Pattern.compile("TN[0-9]{7}$");

    static final int LONGEST_ORDER = 100;
    /** The OrderID of a report that has no order. */
    static final String NO_ORDER = "NONE";

    private static final int NS_IN_MS = 1_000_000;

    enum Form {
        EXECUTION_REPORT,
        WRAPPED_EXECUTION_REPORT,
        TRADE_CAPTURE,
        /** An allocation, or any other message that may move a position and is never booked. */
        OTHER
    }

    private final FixSession session;
    private final Form form;
    private final Tags report;
    private final Tags own;

    // Several parts need each of these, so they are kept once read.
    private @Nullable Event event;
    private @Nullable LocalDate tradeDate;
    private @Nullable Instant time;

    /** @param own the fields of one side of a trade capture; otherwise the whole report */
    Heading(FixSession session, Form form, Tags report, Tags own) {
        this.session = session;
        this.form = form;
        this.report = report;
        this.own = own;
    }

    Tags report() {
        return report;
    }

    Form form() {
        return form;
    }

    Tags own() {
        return own;
    }

    /** The fields before a capture's sides, which are every side's. Otherwise the same as {@link #own}. */
    Tags shared() {
        return report.has(Field.NO_SIDES) ? report.before(Field.NO_SIDES) : own;
    }

    /** All the fields that may apply to this account's trade. */
    List<Tags> parts() {
        return report.has(Field.NO_SIDES) ? List.of(own, shared()) : List.of(own);
    }

    /** MultiLegReportingType, which a capture may state for each side. */
    String multiLegType() {
        return report.has(Field.MULTI_LEG_REPORTING_TYPE)
                ? report.text(Field.MULTI_LEG_REPORTING_TYPE)
                : own.text(Field.SIDE_MULTI_LEG_REPORTING_TYPE);
    }

    Event event() {
        if (event == null) {
            event = form == Form.TRADE_CAPTURE ? Event.ofTradeCapture(report) : Event.ofExecutionReport(report);
        }
        return event;
    }

    ExecutionId id() {
        return id(side());
    }

    ExecutionId id(Side side) {
        return new ExecutionId(session.source(), tradeDate(), execId(), Validator.name("account", account()), side);
    }

    boolean isDated() {
        return report.has(Field.TRADE_DATE);
    }

    /** The names that a bust or correction gives its trade. It waits for the first if none is saved. */
    List<String> refs() {
        if (form != Form.TRADE_CAPTURE) {
            return List.of(ofTrade(report.required(Field.EXEC_REF_ID)));
        }
        List<String> names = Stream.of(
                        report.find(Field.EXEC_REF_ID),
                        report.find(Field.TRADE_REPORT_REF_ID).map(this::ofReport),
                        report.find(Field.EXEC_ID))
                .flatMap(Optional::stream)
                .distinct()
                .toList();
        return names.isEmpty() ? List.of(ofReport(givenId())) : names;
    }

    /** Null if the ExecID is the trade's only name. */
    Notice.@Nullable Capture capture() {
        if (form != Form.TRADE_CAPTURE) {
            return report.find(Field.TRADE_ID)
                    .map(tradeId -> new Notice.Capture(execId(), "", "", tradeId, List.of(), false, true))
                    .orElse(null);
        }
        return new Notice.Capture(
                execId(),
                givenId(),
                ofReport(givenId()),
                report.text(Field.TRADE_ID),
                report.find(Field.TRADE_REPORT_REF_ID).stream()
                        .flatMap(ref -> Stream.of(ofReport(ref), ref))
                        .toList(),
                !report.has(Field.EXEC_ID)
                        && report.text(Field.PREVIOUSLY_REPORTED).equals("Y"),
                report.has(Field.TRANSACT_TIME));
    }

    /** What a bust or correction that can't be booked says of its trade. Otherwise empty. */
    List<String> readableRefs() {
        return ifReadable(this::event) == Event.TRADE || ifReadable(this::event) == Event.ORDER_TOTAL
                ? List.of()
                : requireNonNullElse(ifReadable(this::checkedRefs), List.of());
    }

    private List<String> checkedRefs() {
        return refs().stream().map(ref -> Limits.name("exec_id", ref)).toList();
    }

    /** Null unless it is a bust or a correction. It never refuses. */
    Meaning.@Nullable Amends amends() {
        Event read = form == Form.OTHER ? null : ifReadable(this::event);
        if (read != Event.BUST && read != Event.CORRECTION) {
            return null;
        }
        String content = Stream.of(Field.EXEC_REF_ID, Field.LAST_QTY, Field.LAST_PX, Field.TRANSACT_TIME)
                .filter(report::has)
                .map(field -> field.tag() + "=" + report.first(field))
                .collect(Collectors.joining(" "));
        return new Meaning.Amends(
                ifReadable(this::tradeDate), (read.name().toLowerCase(Locale.ROOT) + " " + content).strip());
    }

    /** The ExecID that it gives a trade, if the report is saved under another name. Otherwise empty. */
    String otherExecId() {
        boolean mayDiffer = form == Form.TRADE_CAPTURE || event() == Event.TRADE;
        String given = mayDiffer ? FieldTable.asText(report.text(Field.EXEC_ID)) : "";
        return given.isEmpty() || given.equals(execId()) ? "" : Limits.name("exec_id", given);
    }

    /** When it was first sent, or zero. Its number is added as nanoseconds, to order those that were sent at one time. */
    long sentNs() {
        Field field = report.has(Field.ORIG_SENDING_TIME) ? Field.ORIG_SENDING_TIME : Field.SENDING_TIME;
        Instant sent = ifReadable(() -> report.time(field).orElse(Instant.EPOCH));
        return sent == null || sent.equals(Instant.EPOCH) ? 0 : Times.toNs(sent) + placeNs();
    }

    private long placeNs() {
        return Math.max(0, FieldTable.count(report.first(Field.MSG_SEQ_NUM))) % NS_IN_MS;
    }

    /** What ties the legs of a spread to its summary. Empty if there is nothing. */
    String order() {
        String order = spreadKey()
                .or(() -> own.find(Field.ORDER_ID).filter(id -> !id.equals(NO_ORDER)))
                .or(() -> report.find(Field.TRADE_LINK_ID))
                .orElse("");
        return order.substring(Math.max(0, order.length() - LONGEST_ORDER));
    }

    /** It includes its tag, so that it can't be taken for an OrderID with the same digits. */
    private Optional<String> spreadKey() {
        Integer tag = session.spreadKeyTag();
        return tag == null
                ? Optional.empty()
                : ownOrShared(Field.ofSession("the spread's tag", tag)).map(key -> tag + "=" + key);
    }

    String book() {
        Integer tag = session.bookTag();
        return tag == null
                ? ""
                : ownOrShared(Field.ofSession("the book's tag", tag)).orElse("");
    }

    String currency() {
        return ownOrShared(Field.CURRENCY)
                .or(() -> own.find(Field.SIDE_CURRENCY))
                .orElse("");
    }

    String settlementCurrency() {
        return ownOrShared(Field.SETTL_CURRENCY)
                .or(() -> own.find(Field.SIDE_SETTL_CURRENCY))
                .orElse("");
    }

    long timeNs() {
        if (time == null) {
            time = report.time(Field.TRANSACT_TIME)
                    .or(() -> report.time(Field.ORIG_SENDING_TIME))
                    .or(() -> report.time(Field.SENDING_TIME))
                    .orElseThrow(() -> new InvalidInputException(Field.SENDING_TIME + " is missing"));
        }
        return Times.toNs(time);
    }

    /** A trade with no time of its own that is reported on a later day must not pass its account's cut-off. */
    long tradeTimeNs() {
        return report.has(Field.TRANSACT_TIME) ? timeNs() : Times.ofReportNs(tradeDate(), zone(), timeNs());
    }

    /** A correction bears its own time, and names the contract as it was on the day of the trade. */
    long namesNs() {
        if (isDated()) {
            // A year that is out of range is refused as a trade date, and not as the time that is made of it.
            ExecutionId.requireYear(tradeDate());
        }
        return event() == Event.TRADE ? tradeTimeNs() : Times.ofReportNs(tradeDate(), zone(), timeNs());
    }

    /** Of the trade that it amends. A trade date may begin on the evening before. */
    long earliestTradeNs() {
        return Times.noonNs(tradeDate().minusDays(isDated() ? 1 : ExecutionId.MOST_DAYS_BACK + 1), zone());
    }

    long latestTradeNs() {
        return Math.min(timeNs(), Times.noonNs(tradeDate().plusDays(1), zone()));
    }

    /** For a report with no TransactTime. The time of sending is only the latest at which a trade may have been made. */
    Stream<UnknownTime> unknownTime() {
        return event() != Event.TRADE
                ? Stream.empty()
                : Stream.of(new UnknownTime(
                        account(), Times.toNs(tradeDate().atStartOfDay(zone()).toInstant()), tradeTimeNs()));
    }

    /** The doubt about the charges of a trade that can't be booked. A file may bring the trade, but has no charges. */
    Stream<UnbookedReport> unbookedCharges(String cause) {
        ExecutionId id = form != Form.OTHER && ifReadable(this::event) == Event.TRADE ? ifReadable(this::id) : null;
        return id == null || !ChargeFields.chargesSomething(this)
                ? Stream.of()
                : Stream.of(new UnbookedReport(
                        id.source(),
                        id.tradeDate(),
                        id.derived(Charge.OF).execId(),
                        id.account(),
                        id.side(),
                        report.first(Field.SYMBOL),
                        cause));
    }

    /** What a trade that can't be booked says of itself, if it has an identity. */
    Stream<Meaning.Refused> refusedTrade() {
        ExecutionId id = form != Form.OTHER && ifReadable(this::event) == Event.TRADE ? ifReadable(this::id) : null;
        return Stream.ofNullable(id)
                .map(own -> new Meaning.Refused(own, report.first(Field.SYMBOL), ifReadable(this::size)));
    }

    UnbookedReport unbooked(String cause) {
        return unbooked(requireNonNullElse(ifReadable(this::account), own.first(Field.ACCOUNT)), cause);
    }

    /** A report that names several accounts, as an allocation does, leaves a doubt on each. */
    Stream<UnbookedReport> unbookedForEach(String cause) {
        List<String> named = form != Form.OTHER && ifReadable(this::account) != null
                ? List.of()
                : Parties.all(own).map(Validator::trimmed).distinct().toList();
        return named.isEmpty() ? Stream.of(unbooked(cause)) : named.stream().map(each -> unbooked(each, cause));
    }

    private UnbookedReport unbooked(String given, String cause) {
        String account = ifReadable(() -> Validator.name("account", given));
        String execId = requireNonNullElse(ifReadable(this::execId), own.first(Field.EXEC_ID));
        // A shard would take a second report with no name for the first, and pass it over once that is dismissed.
        String sent = report.first(report.has(Field.ORIG_SENDING_TIME) ? Field.ORIG_SENDING_TIME : Field.SENDING_TIME);
        String which = execId.isEmpty() && !sent.isEmpty() ? ", in the message sent at " + sent : "";
        // Such a bust or correction has no identity of its own, and one that is booked under this is another.
        boolean namesItself = !execId.isEmpty() && execId.equals(report.first(Field.EXEC_REF_ID)) && amends() != null;
        // The date of a bust or correction that gives none is its trade's, which is not known here.
        boolean dateKnown = isDated() || ifReadable(this::event) == Event.TRADE;
        return new UnbookedReport(
                session.source(),
                dateKnown ? ifReadable(this::tradeDate) : null,
                namesItself ? execId + " again" : execId,
                requireNonNullElse(account, ""),
                ifReadable(this::side),
                report.first(Field.SYMBOL),
                cause + which,
                isOfOneTrade() ? figures() : null);
    }

    private boolean isOfOneTrade() {
        return form != Form.OTHER
                && ifReadable(this::event) == Event.TRADE
                && !report.has(Field.LEG_SYMBOL)
                && !"3".equals(ifReadable(this::multiLegType))
                && !report.first(Field.SECURITY_TYPE).equals("MLEG");
    }

    /** It leaves out whatever can't be read. */
    ReportedFigures figures() {
        String symbol = report.first(Field.SYMBOL);
        Description contract = requireNonNullElse(
                ifReadable(() -> InstrumentFields.REPORT.describe(report, symbol, symbol)),
                new Description(symbol, symbol, Description.ANY, null, 0));
        Set<Kind> kinds = contract.kinds();
        return new ReportedFigures(
                symbol,
                ifReadable(this::side),
                Objects.toString(contract.maturity(), ""),
                kinds.size() == 1 && Description.OPTIONS.containsAll(kinds)
                        ? kinds.iterator().next()
                        : null,
                contract.strike(),
                requireNonNullElse(ifReadable(this::size), Quantity.ZERO),
                requireNonNullElse(ifReadable(() -> Decimals.of("", report.number(Field.LAST_PX))), 0L));
    }

    private Quantity size() {
        return Quantity.of("", new SideQuantity(this).read()).abs();
    }

    private String execId() {
        if (form == Form.OTHER) {
            // An allocation's ExecIDs are those of its block's fills, which are booked already.
            return report.findAny(Field.CONFIRM_ID, Field.ALLOC_REPORT_ID, Field.ALLOC_ID)
                    .orElseGet(this::givenId);
        }
        String given = givenId();
        if (form == Form.EXECUTION_REPORT) {
            return given;
        }
        if (form == Form.WRAPPED_EXECUTION_REPORT) {
            return event() == Event.TRADE ? ofTrade(given) : given;
        }
        if (event() == Event.TRADE) {
            return report.find(Field.EXEC_ID).orElse(given);
        }
        String name = ofReport(given);
        if (hasOwnReportId()) {
            return name;
        }
        // Some venues keep a trade's TradeReportID for all that is later said of it.
        return event() == Event.BUST
                ? name + " cancelled"
                : "%s replaced %s@%s %s"
                        .formatted(
                                name,
                                report.text(Field.LAST_QTY),
                                report.text(Field.LAST_PX),
                                report.text(Field.TRANSACT_TIME));
    }

    private boolean hasOwnReportId() {
        return !refs().contains(ofReport(givenId())) && report.has(Field.TRADE_REPORT_REF_ID);
    }

    /** See {@link Notice.Target}. */
    boolean isNamedByContent() {
        return form == Form.TRADE_CAPTURE && event() == Event.CORRECTION && !hasOwnReportId() && showsFirstSending();
    }

    /** Whether {@link #sentNs} is surely not the time of a repeat. */
    private boolean showsFirstSending() {
        return !report.first(Field.POSS_RESEND).equals("Y")
                && (report.has(Field.ORIG_SENDING_TIME)
                        || !report.first(Field.POSS_DUP_FLAG).equals("Y"));
    }

    private String givenId() {
        return report.required(form == Form.TRADE_CAPTURE ? Field.TRADE_REPORT_ID : Field.EXEC_ID);
    }

    /** A TradeReportID names a message of one sender. It must never be taken for an ExecID, which names a trade. */
    private String ofReport(String tradeReportId) {
        return "report " + tradeReportId + " from " + session.senderCompId();
    }

    /** A trade number is unique only within its instrument. */
    private String ofTrade(String execId) {
        Matcher number = TRADE_NUMBER.matcher(execId);
        if (form != Form.WRAPPED_EXECUTION_REPORT || !number.find()) {
            return execId;
        }
        String contract = report.findAny(Field.SECURITY_DESC, Field.SECURITY_ID, Field.SYMBOL)
                .orElse("");
        return report.text(Field.ORDER_ID) + ":" + contract + ":" + number.group();
    }

    /** A system with fields of fixed width pads it with spaces. */
    private String account() {
        return Validator.trimmed(Parties.account(own)
                .or(() -> Parties.account(report.before(Field.NO_SIDES)))
                .or(() -> Optional.ofNullable(session.account()))
                .orElseGet(() -> own.required(Field.ACCOUNT)));
    }

    /** Never from the time of sending, which differs between the copies of one fill. */
    private LocalDate tradeDate() {
        if (tradeDate == null) {
            tradeDate = report.date(Field.TRADE_DATE)
                    .or(() -> report.time(Field.TRANSACT_TIME).map(made -> LocalDate.ofInstant(made, zone())))
                    .orElseThrow(() -> new InvalidInputException(
                            Field.TRADE_DATE + " and " + Field.TRANSACT_TIME + " are both missing"));
        }
        return tradeDate;
    }

    private ZoneId zone() {
        return zoneOf(session);
    }

    static ZoneId zoneOf(FixSession session) {
        return session.timeZone() == null ? ZoneOffset.UTC : ZoneId.of(session.timeZone());
    }

    private Side side() {
        return side(own, Field.SIDE);
    }

    static Side side(Tags tags, Field field) {
        return switch (tags.required(field)) {
            case "1", "3" -> Side.BUY;
            case "2", "4", "5", "6" -> Side.SELL;
            default -> throw tags.invalid(field, "a buy or a sale");
        };
    }

    /** A field that follows the last side can't be told from one of that side's own. */
    private Optional<String> ownOrShared(Field field) {
        if (form != Form.TRADE_CAPTURE) {
            return own.find(field);
        }
        return own.find(field)
                .or(() -> report.before(Field.NO_SIDES).find(field))
                .or(() -> report.group(Field.NO_SIDES, Field.SIDE).reversed().stream()
                        .limit(1)
                        .flatMap(last -> last.find(field).stream())
                        .findAny());
    }

    static <T> @Nullable T ifReadable(Supplier<T> part) {
        try {
            return part.get();
        } catch (InvalidInputException e) {
            return null;
        }
    }
}
