package org.shortfall.fix.reports;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.reports.Heading.Form;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.OrderSummary;
import org.shortfall.model.Quantity;
import org.shortfall.model.Side;
import org.shortfall.model.UnbookedReport;
import org.shortfall.model.UnknownTime;
import org.shortfall.model.Validator;
import org.shortfall.model.naming.Description;
import org.shortfall.model.naming.Directory;

/** Says what one message means. PossDup and PossResend play no part: only the cluster can tell a repeat. For one thread at a time. */
final class ReportReader {
    private static final String EXECUTION_REPORT = "8";
    private static final String TRADE_CAPTURE_REPORT = "AE";
    private static final String WRAPPER = "n";
    private static final String OPENING = "<RTRF>";
    private static final String CLOSING = "</RTRF>";

    /**
     * Orders, cancels, quotes, their acknowledgements and rejects, news, market data and status. Any other type may move a
     * position, so it flags its accounts.
     */
    private static final Set<String> NO_TRADE = Set.of(
            "3", "6", "7", "9", "AB", "AC", "AF", "AG", "AH", "AI", "AJ", "AQ", "AR", "B", "BC", "BD", "BE", "BF", "BZ",
            "C", "CA", "D", "E", "F", "G", "H", "K", "L", "M", "N", "R", "S", "V", "W", "X", "Y", "Z", "a", "b", "c",
            "d", "e", "f", "g", "h", "i", "j", "q", "r", "s", "t", "u", "v", "w", "x", "y");

    private static final Field ON_BEHALF_OF = Field.ofSession("OnBehalfOfCompID", Brokers.TAG);
    private static final int MOST_SENDERS = 4096;

    private static final Set<String> NO_LEGS = Set.of("", "0");

    private final FixSession session;
    private final Directory directory;
    private final Contracts contracts;
    private final DollarPairs dollarPairs;
    private final boolean legsComeApart;
    private final FieldTable table = new FieldTable();
    private final Map<String, FixSession> bySender = new HashMap<>();
    private String broker = "";

    ReportReader(FixSession session, Directory directory) {
        this.session = session;
        this.directory = directory;
        contracts = new Contracts(session);
        dollarPairs = new DollarPairs(session, directory);
        legsComeApart = session.spreadForm().equals(Optional.of(FixSession.SpreadForm.BOTH));
    }

    Directory directory() {
        return directory;
    }

    Contracts contracts() {
        return contracts;
    }

    /** The OnBehalfOfCompID of the latest report that was read. It is empty if there was none, or if the session states a source tag. */
    String brokerOfLatest() {
        return broker;
    }

    Meaning translate(String text) {
        return translate(text, "", null);
    }

    /** Reads a bust or correction by the names of its trade's time, and in that trade's contract if it names none. */
    Meaning translate(String text, Execution trade) {
        Meaning then = translate(text, "", trade);
        return then.text().isEmpty() ? then : translate(text, trade.instrument(), trade);
    }

    /** @param traded the instrument of the trade that it amends, or empty if that is not known */
    private Meaning translate(String text, String traded, @Nullable Execution trade) {
        Tags sent = Tags.parse(text, table);
        String type = sent.first(Field.MSG_TYPE);
        Tags inner = wrappedIn(sent, type);
        boolean isWrapped = inner != null;
        Tags report = dollarPairs.restate(inner == null ? sent : inner);
        String reportType = report.first(Field.MSG_TYPE);
        if (NO_TRADE.contains(reportType)) {
            return new Meaning(
                    type, "", List.of(), "", List.of(), Map.of(), List.of(), List.of(), List.of(), null, List.of(), "");
        }
        Form form = formOf(reportType, isWrapped);
        boolean isCapture = form == Form.TRADE_CAPTURE;
        String givenId = report.first(isCapture ? Field.TRADE_REPORT_ID : Field.EXEC_ID);
        List<Heading> headings = List.of(new Heading(session, form, report, report));
        broker = session.sourceTag() != null
                ? ""
                : holderOf(ON_BEHALF_OF, report, sent).first(ON_BEHALF_OF);
        try {
            FixSession ofSender = ofSender(report, sent);
            headings = List.of(new Heading(ofSender, form, report, report));
            headings = isCapture ? ownSides(ofSender, report) : headings;
            report.requireWhole();
            if (form == Form.OTHER) {
                throw report.invalid(Field.MSG_TYPE, "an ExecutionReport or a TradeCaptureReport");
            }
            boolean isIdle = headings.getFirst().event() == Event.NONE;
            if (!isIdle && report.has(Field.SIDE_LAST_QTY)) {
                SideQuantity.requireBookable(headings, isSummary(headings.getFirst()));
            }
            Directory then = isIdle
                    ? directory
                    : directory.at(trade == null ? headings.getFirst().namesNs() : trade.timeNs());
            boolean needsTradesTime = !isIdle && trade == null && dependsOnTradesTime(headings.getFirst());
            Securities securities = new Securities(session, then, contracts);
            List<Notice> notices = new ArrayList<>(headings.size());
            List<Extras> extras = new ArrayList<>(headings.size());
            for (int i = 0; !isIdle && i < headings.size(); i++) {
                notices.add(notice(headings.get(i), securities, traded, needsTradesTime));
                extras.add(
                        new ExtrasReader(headings.get(i), securities, legsComeApart).read(notices.getLast(), traded));
            }
            if (trade != null && !notices.isEmpty()) {
                dollarPairs.requireNotInverted(notices.getFirst(), trade);
            }
            // A name that is too long is refused here, with the rest of what can't be read.
            notices.forEach(notice -> notice.captured().forEach(CapturedFill::toLookUp));
            List<UnknownTime> times = report.has(Field.TRANSACT_TIME)
                    ? List.of()
                    : headings.stream().flatMap(Heading::unknownTime).toList();
            return new Meaning(
                    type,
                    givenId,
                    notices,
                    "",
                    List.of(),
                    securities.claims(),
                    List.of(),
                    times,
                    extras,
                    headings.getFirst().amends(),
                    List.of(),
                    needsTradesTime ? text : textIfNamesNoContract(text, headings.getFirst(), extras));
        } catch (RuntimeException e) {
            // Reading the same text again would fail again, and hold up every fill behind it.
            String cause =
                    e instanceof InvalidInputException ? String.valueOf(e.getMessage()) : "it can't be read: " + e;
            List<UnbookedReport> doubts = headings.stream()
                    .flatMap(heading -> Stream.concat(
                            heading.unbookedForEach(cause),
                            isSummaryIfReadable(heading) ? Stream.of() : heading.unbookedCharges(cause)))
                    .toList();
            return new Meaning(
                    type,
                    givenId,
                    List.of(),
                    cause,
                    doubts,
                    Map.of(),
                    headings.getFirst().readableRefs(),
                    List.of(),
                    List.of(),
                    headings.getFirst().amends(),
                    headings.stream().flatMap(Heading::refusedTrade).toList(),
                    "");
        }
    }

    /** The session with the source that its source tag gives this report. A report without that tag is the hub's own. */
    private FixSession ofSender(Tags report, Tags sent) {
        Integer tag = session.sourceTag();
        if (tag == null || tag == 0) {
            return session;
        }
        if (bySender.size() == MOST_SENDERS) {
            bySender.clear();
        }
        Field field = Field.ofSession("the source's tag", tag);
        String sender = Validator.trimmed(holderOf(field, report, sent).text(field));
        return sender.isEmpty() ? session : bySender.computeIfAbsent(sender, session::forSender);
    }

    /** A wrapped report may have the field itself, or leave it to the message that wraps it. */
    private static Tags holderOf(Field field, Tags report, Tags sent) {
        return report.has(field) ? report : sent;
    }

    /** Whether a bust or correction names one contract at the earliest time that its trade can have, and another at the latest. */
    private boolean dependsOnTradesTime(Heading heading) {
        if (heading.event() != Event.BUST && heading.event() != Event.CORRECTION) {
            return false;
        }
        Directory first = directory.at(heading.earliestTradeNs());
        Directory last = directory.at(heading.latestTradeNs());
        return !first.equals(last) && !namesIn(heading, first).equals(namesIn(heading, last));
    }

    private List<String> namesIn(Heading heading, Directory names) {
        Securities securities = new Securities(session, names, contracts);
        Tags report = heading.report();
        return report.has(Field.LEG_SYMBOL) && isSummary(heading)
                ? new Legs(heading, securities).readableNames()
                : Stream.ofNullable(Heading.ifReadable(() ->
                                securities.name(report, heading.id(Side.BUY).tradeDate())))
                        .toList();
    }

    private static @Nullable Tags wrappedIn(Tags sent, String type) {
        String payload = type.equals(WRAPPER) ? sent.first(Field.XML_DATA).strip() : "";
        return payload.startsWith(OPENING) && payload.endsWith(CLOSING)
                ? Tags.parse(payload.substring(OPENING.length(), payload.length() - CLOSING.length()))
                : null;
    }

    private static boolean isSummaryIfReadable(Heading heading) {
        return Boolean.TRUE.equals(Heading.ifReadable(() -> isSummary(heading)));
    }

    private static String textIfNamesNoContract(String text, Heading heading, List<Extras> extras) {
        Tags report = heading.report();
        boolean statesKind =
                report.has(Field.SYMBOL) && (report.has(Field.SECURITY_TYPE) || report.has(Field.CFI_CODE));
        return heading.amends() == null || (statesKind && extras.stream().noneMatch(Extras::namesNoKind)) ? "" : text;
    }

    private static Form formOf(String type, boolean isWrapped) {
        return switch (type) {
            case EXECUTION_REPORT -> isWrapped ? Form.WRAPPED_EXECUTION_REPORT : Form.EXECUTION_REPORT;
            case TRADE_CAPTURE_REPORT -> Form.TRADE_CAPTURE;
            default -> Form.OTHER;
        };
    }

    /** Of two sides, one that names no account is the other firm's. */
    private static List<Heading> ownSides(FixSession session, Tags report) {
        List<Tags> sides = report.has(Field.NO_SIDES) ? report.group(Field.NO_SIDES, Field.SIDE) : List.of(report);
        List<Tags> own = sides.size() == 1
                ? sides
                : sides.stream()
                        .filter(side -> side.has(Field.ALLOC_ACCOUNT)
                                || Parties.account(side).isPresent())
                        .toList();
        if (own.isEmpty()) {
            throw new InvalidInputException("no side of the trade names an account");
        }
        return own.stream()
                .map(side -> new Heading(session, Form.TRADE_CAPTURE, report, side))
                .toList();
    }

    private Notice notice(Heading heading, Securities securities, String traded, boolean needsTradesTime) {
        Tags report = heading.report();
        Event event = heading.event();
        if (event == Event.ORDER_TOTAL) {
            return total(heading);
        }
        if (isSummary(heading)) {
            return summary(heading, securities, event);
        }
        boolean describesItsTrade = event != Event.TRADE && securities.describesWithoutNaming(report);
        if (describesItsTrade && !traded.isEmpty()) {
            securities.requireDescribes(report, traded, heading.id().tradeDate());
        }
        if (event == Event.BUST) {
            return bust(heading, securities, traded);
        }
        InstrumentFields block = InstrumentFields.REPORT;
        ExecutionId id = heading.id();
        boolean isNamed = event == Event.TRADE || securities.namesOne(report, block);
        String name = isNamed ? securities.name(report, id.tradeDate()) : "";
        Quantity size = Quantity.of(Field.LAST_QTY.toString(), new SideQuantity(heading).read());
        if (size.signum() < 0 || (size.signum() == 0 && event == Event.TRADE)) {
            throw report.invalid(Field.LAST_QTY, "positive");
        }
        String meant = securities.meantBy(report, name, traded);
        securities.requireUnits(report, block, meant, size.toBigDecimal());
        long price = securities.price(report, block, meant, heading.currency());
        if (event == Event.CORRECTION) {
            boolean needsItsTrade = traded.isEmpty()
                    && (name.isEmpty() || securities.namesNoKind(report, name))
                    && (describesItsTrade
                            || securities.pricesDependOnContract(name, heading.currency())
                            || ChargeFields.dependOnContract(heading)
                            || ChargeFields.statesItsValue(heading));
            return new Notice.Amended(
                    target(heading, id.side()),
                    new Notice.Figures(name, size, price),
                    needsItsTrade || needsTradesTime);
        }
        return new Notice.Traded(
                new Execution(id, heading.book(), name, size, price, heading.tradeTimeNs(), !heading.isDated()),
                heading.order(),
                heading.multiLegType().equals("2"),
                heading.capture());
    }

    /** The shard can compare a root with a trade that comes later, but not a maturity, a strike, or put or call. */
    private static Notice bust(Heading heading, Securities securities, String traded) {
        Tags report = heading.report();
        ExecutionId id = heading.id();
        String root = securities.rootInPlaceOfContract(report, id.tradeDate());
        boolean needsItsTrade = false;
        if (!root.isEmpty() && traded.isEmpty()) {
            Description described = InstrumentFields.REPORT.describe(report, root, root);
            needsItsTrade = described.maturity() != null
                    || described.strike() != 0
                    || (described.kinds().size() == 1 && Description.OPTIONS.containsAll(described.kinds()));
        } else if (!root.isEmpty()) {
            securities.requireDescribes(report, traded, id.tradeDate());
        }
        return new Notice.Amended(target(heading, id.side()), null, needsItsTrade);
    }

    private static Notice total(Heading heading) {
        if (heading.order().isEmpty()) {
            throw new InvalidInputException("it states an order's charges, and " + Field.ORDER_ID + " is missing");
        }
        return new Notice.OrderTotal(
                OrderSummary.ofTotal(heading.id(Side.BUY), heading.order(), heading.tradeTimeNs())
                        .withDateInferred(!heading.isDated()),
                heading.order(),
                heading.figures().ofOrder());
    }

    private Notice summary(Heading heading, Securities securities, Event event) {
        Legs legs = new Legs(heading, securities);
        if (event != Event.TRADE) {
            boolean isBust = event == Event.BUST;
            Tags report = heading.report();
            BigDecimal lots = lotsOf(report);
            boolean givesNoLegs = isBust && (lots.signum() == 0 || !report.states(Field.LEG_LAST_PX));
            List<Execution> stated = givesNoLegs ? null : legsComeApart ? Heading.ifReadable(legs::read) : legs.read();
            // Such legs show the bust's quantity themselves, which matters where the summary's was not kept.
            boolean legsShowLots = isBust && stated != null && !stated.isEmpty() && legs.followTheirRatios();
            return new Notice.SpreadAmended(
                    target(heading, Side.BUY),
                    isBust,
                    requireNonNullElse(stated, List.of()),
                    legsShowLots ? BigDecimal.ZERO : lots,
                    isBust ? legs.asBusted() : List.of(),
                    legsComeApart && !isBust ? legs.dueInOwnAccount() : List.of());
        }
        ExecutionId id = heading.id(Side.BUY);
        long timeNs = heading.tradeTimeNs();
        // It refuses an ExecID that leaves no room for a leg's number.
        List<Execution> itself = List.of(OrderSummary.ofSpread(id, timeNs).withDateInferred(!heading.isDated()));
        try {
            return new Notice.Spread(
                    id,
                    heading.order(),
                    timeNs,
                    legsComeApart ? itself : legs.read(),
                    requireNonNullElse(Heading.ifReadable(() -> lotsOf(heading.report())), BigDecimal.ZERO),
                    legsComeApart ? legs.dueInOwnAccount() : List.of(),
                    "",
                    List.of(),
                    heading.capture());
        } catch (InvalidInputException e) {
            if (legsComeApart) {
                throw e;
            }
            return new Notice.Spread(
                    id,
                    heading.order(),
                    timeNs,
                    List.of(),
                    BigDecimal.ZERO,
                    List.of(),
                    String.valueOf(e.getMessage()),
                    legs.otherAccounts(),
                    null);
        }
    }

    private static BigDecimal lotsOf(Tags summary) {
        return summary.states(Field.LAST_QTY) ? summary.number(Field.LAST_QTY).abs() : BigDecimal.ZERO;
    }

    private static boolean isSummary(Heading heading) {
        Tags report = heading.report();
        return switch (heading.multiLegType()) {
            case "1", "2" -> false;
            case "3" -> true;
            case "" -> report.text(Field.SECURITY_TYPE).equals("MLEG") || !NO_LEGS.contains(report.text(Field.NO_LEGS));
            default -> throw report.invalid(Field.MULTI_LEG_REPORTING_TYPE, "1, 2 or 3");
        };
    }

    private static Notice.Target target(Heading heading, Side side) {
        ExecutionId id = heading.id(side);
        if (heading.refs().getFirst().equals(id.execId())) {
            throw new InvalidInputException(Field.EXEC_REF_ID + " is the report's own " + Field.EXEC_ID);
        }
        return new Notice.Target(
                id,
                heading.refs(),
                heading.isDated(),
                heading.timeNs(),
                heading.form() == Form.TRADE_CAPTURE,
                heading.isNamedByContent(),
                heading.sentNs(),
                heading.report().has(Field.TRANSACT_TIME));
    }
}
