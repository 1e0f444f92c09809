package org.shortfall.client.span;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.span.SpanCommodity;
import org.shortfall.model.span.SpanCommodity.DeliveryRate;
import org.shortfall.model.span.SpanCommodity.Tier;
import org.shortfall.model.span.SpanSpread;
import org.shortfall.model.span.SpanSpread.Leg;

/** Interprets a clearing house's combined commodities and spreads. */
record Parameters(Element house, RateClasses classes) {
    /** Any other part of a clearing house may change every margin, so it is reported as not implemented. */
    private static final Set<String> UNDERSTOOD_OF_HOUSE = Set.of(
            "ec",
            "name",
            "isContractScale",
            "isNetMargin",
            "finalizeMeth",
            "oopDeltaMeth",
            "capAnov 0",
            "capAnov false",
            "minIntExDeltaPct 0",
            "lookAheadYears",
            "lookAheadDays",
            "daysPerYear",
            "custUseLov 1",
            "custUseLov true",
            "useLovPct 1",
            "useLovPct 100",
            "limitSubAccountOffset",
            "capRiskArray 0",
            "curConv",
            "pbRateDef",
            "pointDef",
            "zeroCurve",
            "ccDef",
            "superSpreads",
            "superInterClearSpreads",
            "interSpreads",
            "interClearSpreads");

    /** Any other part of a combined commodity may change its margin, so it is reported as not implemented. */
    private static final Set<String> UNDERSTOOD = Set.of(
            "cc",
            "name",
            "group",
            "currency",
            "riskExponent 0",
            "contractSize",
            "uomQty",
            "uom",
            "capAnov 0",
            "capAnov false",
            "pfLink",
            "adjRate",
            "scanTiers",
            "intraTiers",
            "interTiers",
            "rateTiers",
            "somTiers",
            "dSpread",
            "spotRate",
            "procMeth NORMAL",
            "wfprMeth NORMAL",
            "spotMeth NORMAL",
            "somMeth GROSS",
            "somMeth MAX",
            "cmbMeth NONE");

    /** A family of contracts, by the file's own number. */
    record Product(String exchange, String id) {}

    /**
     * A product's place in its combined commodity.
     *
     * @param deltaScale null if each contract states its own
     * @param deltaMethod how the delta of an option on a physical is given a period
     * @param factor what multiplies its arrays for the rate class
     */
    record Link(String commodity, @Nullable Long deltaScale, String deltaMethod, BigDecimal factor) {}

    List<SpanCommodity> commodities() {
        Set<String> codes = new HashSet<>();
        for (Element definition : house.all("ccDef").toList()) {
            if (!codes.add(definition.one("cc").text())) {
                throw definition.refusal(
                        "repeats the combined commodity " + definition.one("cc").text());
            }
        }
        classes.requireNamedIn(house);
        List<String> lacking = notUnderstood(house, UNDERSTOOD_OF_HOUSE);
        return house.all("ccDef")
                .map(definition -> commodity(definition, lacking))
                .toList();
    }

    private BigDecimal factorOf(Element definition) {
        BigDecimal factor = classes.factorOf(definition).orElse(BigDecimal.ONE);
        if (factor.signum() <= 0) {
            throw definition.refusal("needs a positive factor in <adjRate>");
        }
        return factor;
    }

    List<Integer> pairedScenarios() {
        return house.ofBaseRate("pointDef")
                .flatMap(points -> points.all("scanPointDef"))
                .sorted(Comparator.comparingInt(point -> point.one("point").whole()))
                .map(point -> point.one("pairedPoint").whole() - 1)
                .toList();
    }

    Map<Product, Link> links() {
        boolean scalesContracts = house.isTrue("isContractScale");
        String deltaMethod = house.textOf("oopDeltaMeth", "");
        Map<Product, Link> links = new HashMap<>();
        house.all("ccDef").forEach(definition -> {
            String commodity = definition.one("cc").text();
            BigDecimal factor = factorOf(definition);
            definition.all("pfLink").forEach(link -> {
                Product product =
                        new Product(link.one("exch").text(), link.one("pfId").text());
                if (links.put(
                                product,
                                new Link(
                                        commodity,
                                        scalesContracts ? null : link.scaledOf("sc", Decimals.ONE),
                                        link.textOf("oopDeltaMeth", deltaMethod),
                                        factor))
                        != null) {
                    throw link.refusal("puts a product in a second combined commodity");
                }
            });
        });
        return links;
    }

    /** Spreads of other kinds keep their kind as their method, so that only their holders are told that it is not implemented. */
    List<SpanSpread> interSpreads() {
        Stream<SpanSpread> all = Stream.of(
                        "superSpreads", "superInterClearSpreads", "interSpreads", "interClearSpreads")
                .flatMap(house::all)
                .flatMap(group -> group.children().stream()
                        .filter(Parameters::hasLegs)
                        .map(each -> group.name().equals("interSpreads")
                                        && each.name().equals("dSpread")
                                ? spread(each, BigDecimal.ONE)
                                : unimplemented(group.name() + " " + each.name(), each)));
        return byPriority(all);
    }

    /** NSE's files have a spread with nothing in it. */
    private static boolean hasLegs(Element spread) {
        return spread.descendants()
                .anyMatch(part -> part.name().endsWith("Leg") || part.name().equals("cc"));
    }

    private static List<String> notUnderstood(Element parent, Set<String> understood) {
        List<String> lacking = new ArrayList<>();
        for (Element part : parent.children()) {
            String stated = (part.name() + " " + part.text().replaceFirst("\\.0*$", "")).strip();
            if (!understood.contains(part.name()) && !understood.contains(stated)) {
                lacking.add(stated);
            }
        }
        return lacking;
    }

    private SpanCommodity commodity(Element definition, List<String> lackingForHouse) {
        List<String> lacking = new ArrayList<>(lackingForHouse);
        lacking.addAll(notUnderstood(definition, UNDERSTOOD));
        if (classes.factorOf(definition).isEmpty()) {
            lacking.add("a rate class that is not derived from class 1");
        }
        BigDecimal factor = factorOf(definition);
        if (tiers(definition, "scanTiers", factor).size() > 1) {
            lacking.add("scanning by tier");
        }
        if (definition
                .all("pfLink")
                .anyMatch(link -> !link.textOf("cmbMeth", "NONE").equals("NONE")
                        || !Set.of("0", "false").contains(link.textOf("applyBasisRisk", "0")))) {
            lacking.add("combinations or basis risk");
        }
        List<SpanSpread> spreads =
                byPriority(definition.all("dSpread").filter(Parameters::hasLegs).map(each -> spread(each, factor)));
        spreads.stream()
                .filter(each -> !each.method().equals(SpanSpread.FLAT_CHARGE))
                .forEach(each -> lacking.add("spread method " + each.method()));
        return new SpanCommodity(
                definition.one("cc").text(),
                definition.one("currency").text(),
                tiers(definition, "intraTiers", factor),
                tiers(definition, "interTiers", factor),
                tiers(definition, "somTiers", factor),
                !definition.textOf("somMeth", "GROSS").equals("MAX"),
                spreads.stream()
                        .filter(each -> each.method().equals(SpanSpread.FLAT_CHARGE))
                        .toList(),
                definition
                        .ofBaseRate("spotRate")
                        .map(rate -> new DeliveryRate(
                                rate.one("pe").text(),
                                rate.one("sprd").times(factor),
                                rate.one("outr").times(factor)))
                        .toList(),
                List.copyOf(lacking));
    }

    private static List<Tier> tiers(Element definition, String kind, BigDecimal factor) {
        return definition
                .all(kind)
                .flatMap(tiers -> tiers.all("tier"))
                .map(tier -> new Tier(
                        tier.one("tn").whole(),
                        tier.textOf("sPe", ""),
                        tier.textOf("ePe", ""),
                        tier.has("rate") ? rateOf(tier, factor) : BigDecimal.ZERO))
                .toList();
    }

    private static SpanSpread spread(Element spread, BigDecimal factor) {
        List<Element> legs =
                Stream.concat(spread.all("tLeg"), spread.all("pLeg")).toList();
        if (Stream.of("rpLeg", "dSpread", "volRate", "pmpsRate").anyMatch(spread::has)
                || legs.stream().anyMatch(leg -> leg.has("rate"))) {
            return unimplemented("with rates by leg, by volatility or by relative period", spread);
        } else if (legs.size() < 2) {
            throw spread.refusal("needs two legs");
        }
        return new SpanSpread(
                spread.one("spread").whole(),
                spread.one("chargeMeth").text(),
                rateOf(spread, factor),
                legs.stream().map(Parameters::leg).toList());
    }

    private static SpanSpread unimplemented(String method, Element spread) {
        return new SpanSpread(
                0,
                method,
                BigDecimal.ZERO,
                spread.descendants()
                        .filter(part -> part.name().equals("cc"))
                        .map(code -> new Leg(code.text(), 0, null, true, BigDecimal.ONE))
                        .toList());
    }

    private static Leg leg(Element leg) {
        String side = leg.one("rs").text();
        BigDecimal ratio = leg.one("i").decimal();
        if (ratio.signum() <= 0 || !side.matches("[AB]")) {
            throw leg.refusal("needs a positive ratio, and the side A or B");
        }
        boolean isTier = leg.name().equals("tLeg");
        return new Leg(
                leg.one("cc").text(),
                isTier ? leg.one("tn").whole() : 0,
                isTier ? null : leg.one("pe").text(),
                side.equals("A"),
                ratio);
    }

    private static BigDecimal rateOf(Element rated, BigDecimal factor) {
        return rated.ofBaseRate("rate")
                .findFirst()
                .orElseThrow(() -> rated.refusal("has no rate of class 1"))
                .one("val")
                .times(factor);
    }

    private static List<SpanSpread> byPriority(Stream<SpanSpread> spreads) {
        return spreads.sorted(Comparator.comparingInt(SpanSpread::priority)).toList();
    }
}
