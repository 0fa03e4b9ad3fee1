package org.tallyway.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.SchemaFactory;
import org.tallyway.runtime.xml.XmlWalk;
import org.xml.sax.SAXException;

/** The bank's side of an exchange of ISO 20022 files. */
public final class Iso20022 {
  private static final Path SCHEMAS =
      Path.of(System.getProperty("tallyway.root", "."), "../shared/vectors/iso20022");

  private Iso20022() {}

  /** The public schemas are not part of the repository. */
  public static boolean hasSchemas() {
    return Files.isDirectory(SCHEMAS);
  }

  public static Path sample(String message) {
    return SCHEMAS.resolve(message + ".sample.xml");
  }

  /** Throws unless the document fits the schema of a message such as pain.001.001.09. */
  public static void validate(String message, String xml) throws IOException, SAXException {
    SchemaFactory.newDefaultInstance()
        .newSchema(SCHEMAS.resolve(message + ".xsd").toFile())
        .newValidator()
        .validate(new StreamSource(new StringReader(xml)));
  }

  /** The text of each element whose path ends like this. */
  public static List<String> texts(String xml, String pathEnd) {
    var texts = new ArrayList<String>();
    XmlWalk.read(
        new ByteArrayInputStream(xml.getBytes(UTF_8)),
        "urn:iso",
        element -> {
          if (element.path().endsWith("/" + pathEnd)) {
            texts.add(element.text());
          }
        });
    return texts;
  }

  /**
   * A pain.002.001.10 about a pain.001.
   *
   * @param whole the file's status and perhaps a reason, as in {@code RJCT AM05}; or empty
   * @param transfers each a reference, its status and perhaps a reason, with spaces between
   */
  public static String report(String pain001, String whole, String... transfers) {
    String messageId = texts(pain001, "MsgId").getFirst();
    String details =
        Arrays.stream(transfers)
            .map(transfer -> transfer.split(" ", 2))
            .map(
                words ->
                    "<TxInfAndSts><OrgnlEndToEndId>%s</OrgnlEndToEndId>%s</TxInfAndSts>"
                        .formatted(words[0], status("TxSts", words[1])))
            .collect(Collectors.joining());
    return """
        <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.002.001.10"><CstmrPmtStsRpt>
        <GrpHdr><MsgId>1</MsgId><CreDtTm>2027-01-05T09:00:00Z</CreDtTm></GrpHdr>
        <OrgnlGrpInfAndSts><OrgnlMsgId>%1$s</OrgnlMsgId>
        <OrgnlMsgNmId>pain.001.001.09</OrgnlMsgNmId>%2$s</OrgnlGrpInfAndSts>
        <OrgnlPmtInfAndSts><OrgnlPmtInfId>%1$s</OrgnlPmtInfId>%3$s</OrgnlPmtInfAndSts>
        </CstmrPmtStsRpt></Document>
        """
        .formatted(messageId, status("GrpSts", whole), details);
  }

  private static String status(String element, String codes) {
    String[] words = codes.split(" ", -1);
    return (codes.isEmpty() ? "" : "<%1$s>%2$s</%1$s>".formatted(element, words[0]))
        + (words.length > 1 ? "<StsRsnInf><Rsn><Cd>" + words[1] + "</Cd></Rsn></StsRsnInf>" : "");
  }
}
