// Run by way of EngineBench: sh journal/prototypes/other-engines/run.sh EngineBench -Ddesign=anchored
package org.shortfall.margin;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.stream.IntStream;
import org.shortfall.harness.workload.Tape;
import org.shortfall.model.Kind;
import org.shortfall.model.Margin;
import org.shortfall.model.Method;

/** The work of an epoch that is done once for all workers under the proposed version 3, and that version's plain calculation. */
final class Version3 implements Market {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** With every mark a risk mark at once, the figures are version 2's to the last digit. */
    private static final boolean AS_VERSION_2 = Boolean.getBoolean("asVersion2");

    /** Only classes, groups and scans are anchored. Strategies and naked options follow every tick, as in version 2. */
    private static final boolean LIVE_RULES = Boolean.getBoolean("liveRules");

    private final Tape tape;
    private final RiskMarks anchors;
    private final SheetMaker sheets, liveSheets;
    private final LiveFigures figures;
    /** By instrument. As a Market, this is the market at the risk marks. */
    private long[] riskMarks, liveMarks;
    private final RiskVector[] vectors;

    /** The latest epoch's. */
    long[] moves;
    Sheet sheet;
    long anchoringNs, pricingNs, sheetsNs, priced;

    Version3(Tape tape, Layout layout) {
        this.tape = tape;
        anchors = new RiskMarks(layout, tape.opening);
        sheets = new SheetMaker(layout, tape.opening, tape.options, tape.openingVectors);
        liveSheets = LIVE_RULES ? new SheetMaker(layout, tape.opening, tape.options, tape.openingVectors) : null;
        figures = new LiveFigures(layout, tape.opening);
        riskMarks = IntStream.range(0, tape.instruments).mapToLong(id -> tape.opening.listing(id).mark()).toArray();
        vectors = new RiskVector[tape.instruments];
        IntStream.range(0, tape.options.length).forEach(i -> vectors[tape.options[i]] = tape.openingVectors[i]);
        sheet = sheets.latest();
        moves = figures.next(new int[0], new long[0], sheet);
    }

    void next(int epoch) {
        long start = THREADS.getCurrentThreadCpuTime(), epochMs = Tape.EPOCH_NS / 1_000_000;
        RiskMarks.Anchored anchored = AS_VERSION_2 ? new RiskMarks.Anchored(tape.changed[epoch], tape.marks[epoch], tape.renewed[epoch], tape.vectors[epoch])
                : anchors.next(tape.changed[epoch], tape.marks[epoch], epoch * epochMs, (epoch + 1) * epochMs);
        long decided = THREADS.getCurrentThreadCpuTime();
        for (RiskVector vector : anchored.vectors()) {
            vector.gains();
        }
        long pricedAt = THREADS.getCurrentThreadCpuTime();
        sheet = sheets.make(anchored.instruments(), anchored.marks(), anchored.options(), anchored.vectors());
        if (LIVE_RULES) {
            sheet = new Sheet(liveSheets.make(tape.changed[epoch], tape.marks[epoch], new int[0], new RiskVector[0]), sheet);
        }
        moves = figures.next(tape.changed[epoch], tape.marks[epoch], sheet);
        if (epoch >= tape.first) {
            anchoringNs += decided - start;
            pricingNs += pricedAt - decided;
            sheetsNs += THREADS.getCurrentThreadCpuTime() - pricedAt;
            priced += anchored.options().length;
        }
        IntStream.range(0, anchored.marks().length).forEach(i -> riskMarks[anchored.instruments()[i]] = anchored.marks()[i]);
        IntStream.range(0, anchored.options().length).forEach(i -> vectors[anchored.options()[i]] = anchored.vectors()[i]);
    }

    /** Version 3 in full: version 2's requirement at the risk marks, plus what each position's own figure has gained since. */
    Margin reference(Holdings holdings, Market live) {
        Breakdown now = Reference.explain(holdings, live);
        if (LIVE_RULES && holdings.method() == Method.RULES) {
            long[] kept = riskMarks;
            riskMarks = liveMarks != null ? liveMarks : (liveMarks = IntStream.range(0, kept.length).mapToLong(id -> live.listing(id).mark()).toArray());
            Margin margin = Reference.value(holdings, this).margin();
            riskMarks = kept;
            return margin;
        }
        BigDecimal requirement = Reference.explain(holdings, this).currencies().getFirst().requirement();
        for (Breakdown.Position position : now.positions()) {
            requirement = requirement.add(ownFigure(position, holdings.method(), live)).subtract(ownFigure(position, holdings.method(), this));
        }
        return new Margin(now.valuation().margin().equity(), requirement.max(BigDecimal.ZERO).setScale(2, RoundingMode.CEILING), false, false);
    }

    private static BigDecimal ownFigure(Breakdown.Position position, Method method, Market market) {
        Terms terms = market.listing(position.instrument()).terms();
        BigDecimal units = Rules.units(terms, position.quantity());
        long value = market.valuedAt(position.instrument());
        boolean isLong = units.signum() > 0;
        if (terms.kind() == Kind.STOCK) {
            long each = method == Method.PORTFOLIO ? Math.abs(Rules.stockGain(terms.rates(), value, isLong ? 0 : 9))
                    : isLong ? Rules.longCharge(terms, value) : Rules.shortCharge(terms, value);
            BigDecimal beyond = units.abs().subtract(BigDecimal.valueOf(terms.liquidQuantity())).max(BigDecimal.ZERO);
            return Rules.times(units.abs(), each).add(Rules.times(beyond, Rules.concentrationCharge(terms, value)));
        }
        boolean isByRules = terms.kind().isOption() && !Stresses.usesVector(method, market.listing(terms.underlying()).terms());
        return !isByRules ? BigDecimal.ZERO : Rules.times(units, value + (isLong ? Maintenance.ofLong(terms, value, Maintenance.loanHorizon(market.today())) : 0));
    }

    @Override
    public MarkedTerms listing(int instrument) {
        return tape.opening.listing(instrument).withMark(riskMarks[instrument]);
    }

    @Override
    public RiskVector vector(int option) {
        return vectors[option];
    }

    @Override
    public Membership groupOf(int riskClass) {
        return tape.opening.groupOf(riskClass);
    }

    @Override
    public int today() {
        return tape.opening.today();
    }
}
