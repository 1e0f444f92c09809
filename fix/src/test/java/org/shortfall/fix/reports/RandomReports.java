package org.shortfall.fix.reports;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;

/** One venue's reports. Its usual ones recur in a few forms and contracts, and any field may be changed, left out or repeated. */
public final class RandomReports {
    public static final List<Instrument> INSTRUMENTS = List.of(
            ReportReaderTest.defined("GBP", Kind.FX, null, 0, null, "USD"),
            Instrument.stock("ACME", 50 * Decimals.ONE),
            Instrument.stock("OAK", 50 * Decimals.ONE),
            ReportReaderTest.defined("VOD", Kind.STOCK, null, 0, null, "GBP"),
            ReportReaderTest.defined("CLH7", Kind.FUTURE, null, 0, "2027-02-22", "USD"),
            ReportReaderTest.defined("ACME-MAR-C50", Kind.CALL, "ACME", 50, "2027-03-19", "USD"));

    private static final List<String> CONTRACTS = List.of(
            "55=ACME",
            "55=ACME|15=USD|167=CS",
            "55=OAK|63=0|64=20270106",
            "55=ACME|167=OPT|541=20270319|201=1|202=50|231=100",
            "55=CL|167=FUT|200=202703",
            "55=VOD|15=GBp",
            "55=VOD|15=GBP",
            "55=GBP|15=GBP",
            "55=UNKNOWN",
            "55=OAK|167=MLEG",
            "55=ACME|48=OAK");
    private static final List<String> EVENTS =
            List.of("150=F|39=2", "150=F|39=1", "150=2|20=0", "150=F|442=2", "150=0|39=0", "150=4|39=4");
    private static final List<String> CHARGES = List.of(
            "",
            "",
            "12=$|13=3",
            "12=$|13=1",
            "12=$|13=2",
            "12=$|479=GBp|13=1",
            "136=1|137=$|139=4|12=$",
            "136=2|137=$|139=1|891=1|137=$|139=2|138=GBP",
            "137=$|137=$",
            "12=$|479=XXX");
    private static final List<String> AMOUNTS = List.of("1", "0.35", "-0.02", "0.001", "0", "0.000000015", "12.5");
    private static final List<String> ODD_VALUES = List.of(
            "",
            " ",
            "0",
            "1",
            "2",
            "3",
            "7",
            "Y",
            "G",
            "B",
            "H",
            "NONE",
            "-1",
            "1.",
            ".5",
            ".",
            "1e2",
            "+5",
            "0.0000001",
            "99999999999999999999",
            "9999999999",
            "#N/A",
            " A",
            "A ",
            "\u00e9",
            "A\tB",
            "x".repeat(101),
            "x".repeat(120),
            "x".repeat(129),
            "USD",
            "20270104",
            "20270230",
            "22000101",
            "20270105-14:59:59",
            "20270105-14:59:59.1",
            "20261231-23:59:60.000",
            "20270105-14:59:59.123456789",
            "19691231-23:59:59",
            "E1");
    private static final List<Integer> READ_TAGS = Field.declaredTags().boxed().toList();

    private final Random random;
    private final double oddShare;
    private final List<String> sent = new ArrayList<>();

    public RandomReports(Random random, double oddShare) {
        this.random = random;
        this.oddShare = oddShare;
    }

    public List<String> next(int count) {
        return Stream.generate(this::next).limit(count).toList();
    }

    private String next() {
        sent.add(!sent.isEmpty() && random.nextInt(8) == 0 ? any(sent) : fresh());
        return sent.getLast();
    }

    private String fresh() {
        int earlier = random.nextInt(sent.size() + 1);
        String usual = String.join(
                "|",
                "35=8|34=" + sent.size(),
                "52=20270105-15:00:00|17=E" + sent.size(),
                "37=O" + random.nextInt(20),
                "1=" + any(List.of("A", "A", "B")),
                any(List.of("54=1", "54=1", "54=2", "54=5")),
                any(List.of("", "5001=swing")),
                random.nextDouble() < oddShare / 4 ? any(List.of("150=H", "150=G")) + "|19=E" + earlier : any(EVENTS),
                random.nextBoolean() ? CONTRACTS.getFirst() : any(CONTRACTS),
                "32=" + any(List.of("1", "100", "7", "30", "2.5")),
                "31=" + any(List.of("50", "49.5", "50.125")),
                any(List.of("14=0", "14=30|6=50")),
                "453=1|448=DESK|447=D|452=" + any(List.of("1", "24")),
                any(List.of("", "75=20270105")),
                "60=20270105-" + any(List.of("14:59:58.250", "14:59:59.000001", "14:59:59.999999", "02:00:00")),
                any(List.of("", "1003=T" + sent.size(), "1003=T" + sent.size(), "1003=T" + earlier)),
                Pattern.compile("[$]").matcher(any(CHARGES)).replaceAll(_ -> any(AMOUNTS)));
        List<String> fields = new ArrayList<>(List.of(usual.split("[|]+", -1)));
        fields.remove("");
        while (random.nextDouble() < oddShare) {
            int at = random.nextInt(fields.size());
            String changed = fields.get(at).replaceFirst("=.*", "=") + any(ODD_VALUES);
            switch (random.nextInt(8)) {
                case 0 -> fields.remove(at);
                case 1 -> fields.add(changed);
                case 2 -> fields.add(at, any(ODD_VALUES) + any(List.of("", "=1")));
                case 3, 4 -> fields.add(at, any(READ_TAGS) + "=" + any(ODD_VALUES));
                default -> fields.set(at, changed);
            }
        }
        return "8=FIX.4.4\0019=0\001" + String.join("\001", fields) + "\00110=000\001";
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Books them by the general path alone. */
    public static List<Booker.Settled> bookOneByOne(Booker booker, List<String> messages) {
        return booker.bookOneByOne(messages, System.nanoTime()).join();
    }
}
