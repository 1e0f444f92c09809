package org.shortfall.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.client.span.SpanReader;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.span.ClearingHouse;
import org.shortfall.margin.span.SpanCharge;
import org.shortfall.margin.span.SpanContract;
import org.shortfall.margin.span.SpanPortfolio;
import org.shortfall.model.Decimals;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.span.SpanReading;

/** OIL's futures scan at 900 and GAS's at 300. A calendar spread costs 100, and one OIL offsets half the risk of two GAS. */
class SpanFileTest {
    private record Contract(String series, Kind kind, long strike) {}

    private static final Map<String, Contract> CONTRACTS = Map.of(
            "mar",
            future("OIL:202703"),
            "jun",
            future("OIL:202706"),
            "sep",
            future("OIL:202709"),
            "gas",
            future("GAS:202706"),
            "call",
            option(Kind.CALL, 100),
            "farCall",
            option(Kind.CALL, 200),
            "farPut",
            option(Kind.PUT, 10));

    static final String FILE = """
            <spanFile><fileFormat>4.00</fileFormat><created>202703011800</created>
            <pointInTime><date>20270301</date><clearingOrg><ec>HOUSE</ec><pointDef><r>1</r>%s</pointDef>
            <exchange><exch>X</exch>
            <futPf><pfId>1</pfId><pfCode>OIL</pfCode><fut><pe>202703</pe>%s</fut><fut><pe>202706</pe>%<s</fut><fut><pe>202709</pe>%<s</fut></futPf>
            <futPf><pfId>2</pfId><pfCode>GAS</pfCode><fut><pe>202706</pe>%s</fut></futPf>
            <oofPf><pfId>3</pfId><pfCode>OIL</pfCode><series><pe>202706</pe>
            <opt><o>C</o><k>100.00</k>%s</opt><opt><o>C</o><k>200</k>%s</opt><opt><o>P</o><k>10</k>%<s</opt></series></oofPf>
            </exchange>
            <ccDef><cc>OIL</cc><currency>USD</currency><procMeth>NORMAL</procMeth><somMeth>GROSS</somMeth>
            <pfLink><exch>X</exch><pfId>1</pfId></pfLink><pfLink><exch>X</exch><pfId>3</pfId></pfLink>
            <intraTiers><tier><tn>1</tn><sPe>202703</sPe><ePe>202709</ePe></tier></intraTiers>
            <somTiers><tier><tn>0</tn><rate><r>1</r><val>25</val></rate></tier></somTiers>
            <dSpread><spread>1</spread><chargeMeth>F</chargeMeth><rate><r>1</r><val>100</val></rate>
            <tLeg><cc>OIL</cc><tn>1</tn><rs>A</rs><i>1</i></tLeg><tLeg><cc>OIL</cc><tn>1</tn><rs>B</rs><i>1</i></tLeg></dSpread>
            <spotRate><r>1</r><pe>202703</pe><sprd>30</sprd><outr>70</outr></spotRate></ccDef>
            <ccDef><cc>GAS</cc><currency>USD</currency><pfLink><exch>X</exch><pfId>2</pfId><sc>1</sc></pfLink></ccDef>
            <interSpreads><dSpread><spread>1</spread><chargeMeth>W</chargeMeth><rate><r>1</r><val>0.5</val></rate>
            <tLeg><cc>OIL</cc><tn>0</tn><rs>A</rs><i>1</i></tLeg><tLeg><cc>GAS</cc><tn>0</tn><rs>B</rs><i>2</i></tLeg></dSpread></interSpreads>
            </clearingOrg></pointInTime></spanFile>
            """.formatted(
                    IntStream.range(0, 16)
                            .mapToObj(i -> "<scanPointDef><point>%d</point><pairedPoint>%d</pairedPoint></scanPointDef>"
                                    .formatted(i + 1, (i < 14 ? i ^ 1 : i) + 1))
                            .collect(Collectors.joining()),
                    futureArray(300),
                    futureArray(100),
                    array("0.5", -40, 60, -200, -100, -380, -300, -600, -520, 80, 180, 200, 280, 280, 340, -500, 120),
                    array("0", new int[16]));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 jun              | 900
            # The scan of one future, and two spreads.
            3 jun,-2 sep       | 1100
            # The same scan, one spread, and delivery charges of 30 and 70.
            2 mar,-1 jun       | 1100
            -1 call            | 600
            -2 farCall,-1 farPut | 75
            # Scans of 900 and 900, less half of 900 and half of 600.
            1 jun,-3 gas       | 1050
            1 jun,3 gas        | 1800
            # Three futures against two GAS: 2700 + 600, less half of 900 and half of 600.
            3 jun,-2 gas       | 2550
            # The calls' price risk is (1200 + 1040) / 2 - (80 - 120) / 2 = 1140. So 1200 + 600 - 570 - 300.
            -2 call,2 gas      | 930
            """)
    void aPortfolioIsChargedByTheFile(String positions, BigDecimal requirement) throws IOException {
        Charged result = margin(FILE, positions);

        assertThat(result.doubts()).isEmpty();
        assertThat(result.total()).isEqualByComparingTo(requirement);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GROSS       | MAX         | -2 farCall,-1 farPut | 50
            <ePe>202709 | <ePe>202706 | 3 jun,-2 sep         | 900
            # One GAS now has two deltas: 900 + 300, less half of each.
            <sc>1       | <sc>2       | 1 jun,-1 gas         | 600
            """)
    void eachParameterCounts(String from, String to, String positions, BigDecimal requirement) throws IOException {
        assertThat(margin(FILE.replace(from, to), positions).total()).isEqualByComparingTo(requirement);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            <val>0.5     | <val>50               | 1 jun,-2 gas | credit rate above 1
            NORMAL       | LIQRISK               | 1 jun        | procMeth LIQRISK
            <spotRate>   | <liqRate/><spotRate>  | 1 jun        | liqRate
            >W<          | >S<                   | 1 jun,-2 gas | spread method S
            interSpreads | superSpreads          | 1 jun,-2 gas | superSpreads
            """)
    void whatIsMissingOrNotImplementedIsReportedToItsHoldersOnly(String from, String to, String positions, String doubt)
            throws IOException {
        assertThat(margin(FILE.replace(from, to), positions).doubts())
                .singleElement()
                .asString()
                .contains(doubt);
        assertThat(margin(FILE.replace(from, to), "1 gas").doubts()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            <spanFile>  | <!DOCTYPE a [<!ENTITY e SYSTEM "absent.txt">]><spanFile>&e; | DOCTYPE
            </spanFile> | ''          | cut short
            <a>120</a>  | ''          | 16 scenarios
            <a>120</a>  | <a>1,2</a>  | line 7: <a> is not a number
            <k>200      | <k>100      | repeats
            <k>200      | <k>99999999999 | too large
            <val>25     | <val>-25    | negative
            4.00        | 5.00        | is not 4.00
            <i>2        | <i>0        | positive ratio
            """)
    void aBadFileIsRefusedWithItsCause(String from, String to, String cause) {
        assertThatThrownBy(() -> margin(FILE.replace(from, to), "1 jun"))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(cause);
    }

    @Test
    void anArchiveIsReadUnlessItIsCutShort() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
            zip.putNextEntry(new ZipEntry("house.spn"));
            zip.write(FILE.getBytes(UTF_8));
        }

        assertThat(SpanReader.read(new ByteArrayInputStream(bytes.toByteArray()))
                        .contracts())
                .isEqualTo(7);
        assertThatThrownBy(() -> SpanReader.read(new ByteArrayInputStream(bytes.toByteArray(), 0, bytes.size() / 2)))
                .hasMessageContaining("cut short");
    }

    private static String onFuture(int id) {
        return FILE.replace("<pe>202709</pe><ra>", "<cId>9</cId><pe>202709</pe><ra>")
                .replace("<series>", "<series><undC><exch>X</exch><pfId>1</pfId><cId>%d</cId></undC>".formatted(id));
    }

    /** The scan risk is 2 x 280 + 900 either way. */
    @ParameterizedTest
    @CsvSource({"'2 call,-1 sep', 1460", "'2 call,-1 jun', 1560"})
    void anOptionIsSpreadInTheMonthOfItsFuture(String positions, BigDecimal requirement) throws IOException {
        assertThat(margin(onFuture(9), positions).total()).isEqualByComparingTo(requirement);
    }

    @Test
    void anOptionWhoseFutureIsNotInTheFileFlagsOnlyItsOwnHolders() throws IOException {
        assertThat(margin(onFuture(8), "1 call").doubts())
                .singleElement()
                .asString()
                .contains("one future");
        assertThat(margin(onFuture(8), "1 jun").doubts()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "capAnov, 1, 1",
        "capAnov, 0, 0",
        "useLovPct, 0.5, 1",
        "useLovPct, 1.000, 0",
        "oopDeltaMeth, PHYSICAL, 1",
        "oopDeltaMeth, PERIOD, 0"
    })
    void aMethodOfTheWholeClearingHouseIsReportedToo(String name, String value, int doubts) throws IOException {
        String file = FILE.replace("oofPf", "oopPf").replace("</ec>", "</ec><%s>%s</%1$s>".formatted(name, value));

        assertThat(margin(file, "1 call").doubts()).hasSize(doubts).allMatch(doubt -> doubt.startsWith(name));
    }

    /** Each letter defines a class, for maintenance or initial margin. The factor is from class 1. */
    private static String withClasses(String classes, int derived, String factor) {
        String definitions = IntStream.range(0, classes.length())
                .mapToObj(
                        i -> "<pbRateDef><r>%d</r><isM>%b</isM></pbRateDef>".formatted(i + 1, classes.charAt(i) == 'M'))
                .collect(Collectors.joining());
        return FILE.replace("</ec>", "</ec>" + definitions)
                .replace(
                        "</currency>",
                        "</currency><adjRate><r>%d</r><baseR>1</baseR><val>%s</val></adjRate>"
                                .formatted(derived, factor));
    }

    @ParameterizedTest
    @CsvSource({
        "MI, 2, 1.1, 0, 1",
        "MI, 2, 1.1, 2, 1.1",
        "IM, 2, 0.75, 0, 0.75",
        "MM, 2, 1.00, 0, 1",
        "IM, 1, 0.75, 2, 0.75",
        "IM, 1, 0.75, 1, 1"
    })
    void everyPartOfAChargeIsForTheMaintenanceClassOrTheOneNamed(
            String classes, int derived, String factor, int named, BigDecimal applied) throws IOException {
        for (String positions : List.of("2 mar,-1 jun", "-2 farCall,-1 farPut", "-2 call,2 gas")) {
            Charged result = margin(withClasses(classes, derived, factor), named, positions);

            assertThat(result.doubts()).isEmpty();
            assertThat(result.total())
                    .isEqualByComparingTo(margin(FILE, positions).total().multiply(applied));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "IM, 1, 0, --rate-class",
        "MM, 2, 0, --rate-class",
        "'', 2, 0, --rate-class",
        "MI, 2, 3, no rate class 3"
    })
    void aFileWhoseRateClassIsUnclearIsRefused(String classes, int derived, int named, String cause) {
        assertThatThrownBy(() -> margin(withClasses(classes, derived, "0.75"), named, "1 jun"))
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource({
        "<a>900<, <a>9.0E+02<",
        "<val>100<, <val>1e2<",
        "<a>0<, <a>1.5E-25<",
        "<interSpreads>, <interSpreads><dSpread><spread/><chargeMeth/></dSpread>"
    })
    void whatTheSchemaAllowsIsRead(String from, String to) throws IOException {
        assertThat(margin(FILE.replace(from, to), "3 jun,-2 sep").total()).isEqualByComparingTo("1100");
    }

    @Test
    void aFileMayBeZippedWithItsFolder() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
            zip.putNextEntry(new ZipEntry("today/"));
            zip.putNextEntry(new ZipEntry("today/house.spn"));
            zip.write(FILE.getBytes(UTF_8));
            zip.putNextEntry(new ZipEntry("__MACOSX/today/._house.spn"));
        }

        assertThat(SpanReader.read(new ByteArrayInputStream(bytes.toByteArray()))
                        .contracts())
                .isEqualTo(7);
    }

    private record Charged(BigDecimal total, List<String> doubts) {}

    private static Charged margin(String file, String positions) throws IOException {
        return margin(file, SpanReading.MAINTENANCE, positions);
    }

    private static Charged margin(String file, int rateClass, String positions) throws IOException {
        ClearingHouse house =
                new ClearingHouse(SpanReader.read(new ByteArrayInputStream(file.getBytes(UTF_8)), rateClass)
                        .parts());
        SpanPortfolio held = new SpanPortfolio();
        List<String> doubts = new ArrayList<>();
        int instrument = 0;
        for (String position : positions.split(",", -1)) {
            String[] words = position.split(" ", -1);
            Contract named = CONTRACTS.get(words[1]);
            SpanContract contract =
                    house.find(named.series, named.kind, named.strike).getFirst();
            held.set(instrument++, contract, Terms.USD, new BigDecimal(words[0]));
            doubts.addAll(contract.unimplemented());
        }
        held.margin().reasons().forEach(reason -> doubts.add(reason.detail()));
        return new Charged(
                held.margin().charges().stream().map(SpanCharge::charge).reduce(BigDecimal.ZERO, BigDecimal::add),
                doubts);
    }

    private static Contract future(String series) {
        return new Contract("X:" + series, Kind.FUTURE, 0);
    }

    private static Contract option(Kind kind, int strike) {
        return new Contract("X:OIL:202706", kind, strike * Decimals.ONE);
    }

    private static String futureArray(int third) {
        return array(
                "1",
                IntStream.of(0, 0, -1, -1, 1, 1, -2, -2, 2, 2, -3, -3, 3, 3, -2, 2)
                        .map(thirds -> thirds * third)
                        .toArray());
    }

    private static String array(String delta, int... losses) {
        return IntStream.of(losses)
                .mapToObj(loss -> "<a>" + loss + "</a>")
                .collect(Collectors.joining("", "<ra><r>1</r>", "<d>" + delta + "</d></ra>"));
    }
}
