package org.shortfall.ledger.backoffice.bookings;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.core.FillRows;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.core.Versions;
import org.shortfall.ledger.market.InstrumentTable;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.reports.ExecutionKeys;
import org.shortfall.ledger.reports.KeptReports;
import org.shortfall.ledger.reports.Rank;
import org.shortfall.ledger.state.RecordsApplier;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Charge;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.OrderFill;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.Times;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.ExecutionColumns;
import org.shortfall.protocol.FillDetails;
import org.shortfall.protocol.Texts;

/**
 * Takes the {@link FillDetails} of a batch of executions. A row's TradeID means an {@link ExecutionAlias}, and its charges a
 * {@link ReportDetails}. Where those would only be saved, or be exact repeats, this gives the same state from the row's bytes.
 */
final class RowDetails {
    /** Whether an amendment or a doubt may be waiting for a name. */
    interface Awaited {
        boolean mayInclude(byte[] execId, int from, int length);
    }

    private static final byte[] TRADE = OrderFill.BEFORE_TRADE_ID.getBytes(UTF_8);
    private static final byte[] IN = OrderFill.AFTER_TRADE_ID.getBytes(UTF_8);
    private static final byte[] CHARGES_OF = Charge.OF.getBytes(UTF_8);
    private static final byte[] ORDER_NAMED_BY = OrderCharges.ORDER_NAMED_BY.getBytes(UTF_8);
    private static final byte[] CHARGES_IN_ORDER = (OrderCharges.CHARGES_IN + OrderCharges.ORDER).getBytes(UTF_8);

    // The keys of a charged row's other two notes follow that of its charges.
    private static final int ORDER_ID_KEY = 1;
    private static final int ORDER_KEY = 2;
    /** In the place of a key, for a row that must meet all the rules. */
    private static final int NO_KEY = -1;

    private static final int MOST_DAYS_AND_SOURCES = 256;

    private final NameTables tables;
    private final InstrumentTable instruments;
    private final Versions versions;
    private final KeptReports kept;
    private final TradeIds tradeIds;
    private final Bookings bookings;
    private final RecordsApplier records;
    private final ExecutionKeys keys;
    private final Awaited awaited;
    private final ByteWriter out = new ByteWriter();
    /** The names of the keys that were added for the batch in hand. */
    private final Texts names = new Texts(0);
    /** By trade date and source, the accounts that are known to {@linkplain SummaryChecks#fillCharged have a charged fill}. */
    private final Long2ObjectHashMap<BitSet> chargedAccounts = new Long2ObjectHashMap<>();

    private FillRows rows = new FillRows();
    private ExecutionColumns columns = rows.postings.executions();
    // By row: its keys, and the places of their names.
    private int[] aliasKeys = {};
    private int[] aliasNames = {};
    private int[] lastAliasKeys = {};
    private int[] chargeKeys = {};
    private int[] chargeNames = {};
    /** By row, what {@link #areNew} found it to be charged, with each currency named. */
    private final List<List<Charge>> toPay = new ArrayList<>();

    /** The order of the row that {@link #areNew} was last asked about. */
    private OrderCharges.Order order = OrderCharges.Order.NONE;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
    private long fetched;

    RowDetails(
            KeptReports kept,
            TradeIds tradeIds,
            Bookings bookings,
            RecordsApplier records,
            ExecutionKeys keys,
            Awaited awaited) {
        this.kept = kept;
        this.tradeIds = tradeIds;
        tables = bookings.names;
        instruments = bookings.instruments;
        versions = bookings.versions;
        this.bookings = bookings;
        this.records = records;
        this.keys = keys;
        this.awaited = awaited;
    }

    void start(FillRows batch) {
        rows = batch;
        columns = batch.postings.executions();
        names.clear();
        if (rows.size > aliasKeys.length) {
            aliasKeys = new int[2 * rows.size];
            aliasNames = new int[aliasKeys.length];
            lastAliasKeys = new int[aliasKeys.length];
            chargeKeys = new int[aliasKeys.length];
            chargeNames = new int[aliasKeys.length];
            toPay.addAll(Collections.nCopies(aliasKeys.length - toPay.size(), List.of()));
        }
        if (!columns.details().isEmpty()) {
            readNamesAhead();
        }
    }

    /** Each name is several cache misses away, and in a loop this short those of many rows overlap. */
    private void readNamesAhead() {
        long sum = 0;
        for (int row = 0; row < rows.size; row++) {
            if (rows.hasEveryId(row) && columns.details().hasTradeId(row)) {
                sum += instrumentOf(row).length();
            }
        }
        for (int row = 0; row < rows.size; row++) {
            if (rows.hasEveryId(row)
                    && columns.details().hasCharges(row)
                    && instruments.isListed(rows.instruments[row])) {
                sum += accountOf(row).length() + currencyOf(row).length();
            }
        }
        fetched = sum;
    }

    boolean areIn(int row) {
        return columns.details().hasTradeId(row) || columns.details().hasCharges(row);
    }

    void addKeys(int row) {
        if (columns.details().hasTradeId(row)) {
            aliasKeys[row] = addAliasKey(row, instrumentOf(row));
            aliasNames[row] = keepName();
            lastAliasKeys[row] = aliasKeys[row];
            List<String> synonyms = tables.instruments().synonyms(rows.spellings[row]);
            for (int i = 0; i < synonyms.size(); i++) {
                lastAliasKeys[row] = Math.max(lastAliasKeys[row], addAliasKey(row, synonyms.get(i)));
            }
        }
        if (columns.details().hasCharges(row)) {
            name(CHARGES_OF, columns.execIds(), row);
            chargeNames[row] = keepName();
            int first = addKey(row, columns.isSell(row));
            name(ORDER_NAMED_BY, columns.execIds(), row);
            int second = addKey(row, columns.isSell(row));
            name(CHARGES_IN_ORDER, columns.orders(), row);
            boolean hasAll = (first | second | addKey(row, false)) != NO_KEY
                    && columns.orders().length(row) > 0;
            chargeKeys[row] = hasAll ? first : NO_KEY;
        }
    }

    private int addAliasKey(int row, String instrument) {
        byte[] bytes = instrument.getBytes(UTF_8);
        name(TRADE, columns.details().tradeIds(), row).raw(IN, 0, IN.length).raw(bytes, 0, bytes.length);
        int key = addKey(row, columns.isSell(row));
        if (key != NO_KEY) {
            keys.expectOtherSources(key);
        }
        return key;
    }

    /** For a new fill that is cleared: whether its details would only be saved. It changes no state. */
    boolean areNew(int row) {
        return (!columns.details().hasTradeId(row) || isAliasNew(row))
                && (!columns.details().hasCharges(row) || areChargesNew(row));
    }

    /** For a fill that is an exact repeat: whether its details are too. */
    boolean areRepeats(int row) {
        Texts execIds = columns.execIds();
        if (columns.details().hasTradeId(row)
                && !(isPlain(aliasKeys[row], aliasNames[row])
                        && keys.holdsAlias(aliasKeys[row], execIds.array(), execIds.start(row), execIds.length(row)))) {
            return false;
        }
        return !columns.details().hasCharges(row)
                || (hasPlainCharges(row)
                        && keys.holdsNote(chargeKeys[row], standingOf(row))
                        && keys.holdsNote(chargeKeys[row] + ORDER_ID_KEY, orderIdOf(row)));
    }

    /** Follows {@link #areNew}, and the saving of the fill's identity. */
    void keep(int row) {
        if (columns.details().hasTradeId(row)) {
            Texts execIds = columns.execIds();
            keys.keepAlias(aliasKeys[row], execIds.array(), execIds.start(row), execIds.length(row));
        }
        if (columns.details().hasCharges(row)) {
            noteChargedFill(row);
            keys.keepNote(chargeKeys[row] + ORDER_ID_KEY, orderIdOf(row));
            keys.keepNote(chargeKeys[row], standingOf(row));
            OrderCharges.Order after =
                    OrderCharges.changed(order, false, OrderCharges.Form.FILLS, List.of(), toPay.get(row));
            if (!after.equals(order)) {
                keys.keepNote(chargeKeys[row] + ORDER_KEY, ChargeCodec.write(after, out.clear()));
            }
        }
    }

    /** Follows {@link #keep}, and the booking of the fill. */
    void pay(int row, long tradeDay) {
        if (columns.details().hasCharges(row)) {
            for (Charge charge : toPay.get(row)) {
                CashMovement cash =
                        Charges.movement(sourceOf(row), accountOf(row), rows.postings.timeNs(row), charge, false);
                bookings.book(rows.accounts[row], cash, tradeDay);
            }
        }
    }

    /** Null if the row has no TradeID. Only for a row whose details {@linkplain #areNew are new}. */
    @Nullable
    ExecutionId aliasOf(int row, ExecutionId fill) {
        return columns.details().hasTradeId(row) ? fill.withExecId(names.get(aliasNames[row])) : null;
    }

    /** Takes the row's fill and then its details by all the rules, as the records that they stand for. */
    Verdict refer(int row, Execution fill) {
        String orderId = columns.orders().get(row);
        ExecutionAlias alias;
        try {
            alias = columns.details().hasTradeId(row)
                    ? OrderFill.aliasByTradeId(
                            fill, columns.details().tradeIds().get(row))
                    : null;
        } catch (InvalidInputException e) {
            return Verdict.refused(String.valueOf(e.getMessage()));
        }
        if (alias != null
                && (kept.get(alias.id()) != null
                        || tradeIds.underOtherNames(alias.id()).stream().anyMatch(name -> kept.get(name) != null))
                && kept.get(fill.id()) == null) {
            return Verdict.refused(OrderFill.FOLLOWS_EARLIER_REPORT);
        }
        Verdict verdict = records.take(fill, orderId);
        if (alias != null) {
            records.takeWithRow(alias);
        }
        if (columns.details().hasCharges(row)) {
            records.takeWithRow(new ReportDetails(
                    fill.id(),
                    true,
                    columns.details().charges(row),
                    false,
                    null,
                    orderId.isEmpty() ? null : orderId,
                    false));
        }
        return verdict;
    }

    private boolean isAliasNew(int row) {
        boolean isNew = isPlain(aliasKeys[row], aliasNames[row]);
        // The keys of the TradeID under the instrument's other names follow its own.
        for (int key = aliasKeys[row]; isNew && key <= lastAliasKeys[row]; key++) {
            isNew = keys.isFree(key) && !keys.isUnderOtherSource(key);
        }
        return isNew;
    }

    private boolean areChargesNew(int row) {
        int key = chargeKeys[row];
        if (!hasPlainCharges(row) || !keys.isFree(key) || !keys.isFree(key + ORDER_ID_KEY)) {
            return false;
        }
        if (keys.isFree(key + ORDER_KEY)) {
            order = OrderCharges.Order.NONE;
            return !bookings.summaryChecks.hasChargedOrders(rows.sources[row], rows.accounts[row]);
        }
        byte[] note = keys.note(key + ORDER_KEY);
        if (note == null || note.length == 0) {
            return false;
        }
        order = ChargeCodec.readOrder(note);
        return !order.hasNets() && !order.has(OrderCharges.Form.SUMMARIES) && !order.has(OrderCharges.Form.TOTAL);
    }

    /** Sets the row's {@link #toPay}. Version 5 may have charged the order if the trade date was open at the upgrade. */
    private boolean hasPlainCharges(int row) {
        Versions.Upgrade upgrade = versions.upgrade().orElse(null);
        if (!isPlain(chargeKeys[row], chargeNames[row])
                || (upgrade != null
                        && columns.tradeDay(row)
                                <= upgrade.timeNs() / Times.NS_PER_DAY + ExecutionId.MOST_DAYS_AHEAD + 1)
                || !instruments.isListed(rows.instruments[row])
                || bookings.cutOffs.coversCash(rows.accounts[row], rows.postings.timeNs(row))) {
            return false;
        }
        FillDetails details = columns.details();
        List<Charge> charges = new ArrayList<>(2);
        for (int charge = details.firstCharge(row); charge < details.firstCharge(row + 1); charge++) {
            FillDetails.ChargeType type = details.type(charge);
            String currency = type.currency().isEmpty() ? currencyOf(row) : type.currency();
            if (details.amount(charge) == 0 || type.kind().equals(Charge.TOTAL) || !isCurrency(currency)) {
                return false;
            }
            charges.add(new Charge(type.kind(), currency, Decimals.toBigDecimal(details.amount(charge))));
        }
        toPay.set(row, charges);
        return true;
    }

    /** It gives no id to a name that has none. */
    private boolean isCurrency(String name) {
        return (name.equals(Instrument.BASE_CURRENCY) || tables.instruments().id(name) != Names.UNKNOWN)
                && instruments.isCurrency(instruments.currencyId(name));
    }

    private void noteChargedFill(int row) {
        if (chargedAccounts.size() > MOST_DAYS_AND_SOURCES) {
            chargedAccounts.clear();
        }
        BitSet known = chargedAccounts.computeIfAbsent(
                columns.tradeDay(row) << Integer.SIZE | rows.sources[row], (long _) -> new BitSet());
        int account = rows.accounts[row];
        if (!known.get(account)) {
            bookings.summaryChecks.fillCharged(columns.id(row, sourceOf(row), accountOf(row)));
            known.set(account);
        }
    }

    private boolean isPlain(int key, int name) {
        return key != NO_KEY && !awaited.mayInclude(names.array(), names.start(name), names.length(name));
    }

    private ByteWriter standingOf(int row) {
        return ChargeCodec.write(new Charges.Standing(toPay.get(row), Rank.ORIGINAL, true), out.clear());
    }

    private ByteWriter orderIdOf(int row) {
        Texts orders = columns.orders();
        return ChargeCodec.writeOrderId(orders.array(), orders.start(row), orders.length(row), out.clear());
    }

    private ByteWriter name(byte[] prefix, Texts texts, int row) {
        return out.clear().raw(prefix, 0, prefix.length).raw(texts.array(), texts.start(row), texts.length(row));
    }

    private int keepName() {
        names.add(out.array(), 0, out.size());
        return names.size() - 1;
    }

    /** For the name that was written last. The rules give one that is too long another form. */
    private int addKey(int row, boolean isSell) {
        return out.size() > Limits.MAX_NAME_LENGTH
                ? NO_KEY
                : keys.add(
                        columns.tradeDay(row),
                        rows.sources[row],
                        rows.accounts[row],
                        isSell,
                        out.array(),
                        0,
                        out.size());
    }

    private String currencyOf(int row) {
        int currency = instruments.get(rows.instruments[row]).terms().currency();
        return currency == Terms.USD
                ? Instrument.BASE_CURRENCY
                : tables.instruments().name(currency);
    }

    private String sourceOf(int row) {
        return tables.sources().name(rows.sources[row]);
    }

    private String accountOf(int row) {
        return tables.accounts().name(rows.accounts[row]);
    }

    private String instrumentOf(int row) {
        return tables.instruments().spellings().name(rows.spellings[row]);
    }
}
