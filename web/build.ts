// Builds each page into one self-contained file, which the watch serves as it is.
import { createHash } from "node:crypto";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { buildSync } from "esbuild";

/** Committed, so that building and running Tallyway needs no Node.js. CI names another folder. */
const SERVED = process.argv[2] ?? "../watch/src/main/resources/org/tallyway/watch/web";
const PAGES = [
  { name: "worker", title: "Your statement", connect: "https: http:" },
  { name: "dashboard", title: "Tallyway dashboard", connect: "'self'" },
];

function bundle(entry: string): string {
  const built = buildSync({
    entryPoints: [entry],
    bundle: true,
    minify: true,
    write: false,
    target: "es2022",
    legalComments: "eof",
  });
  return built.outputFiles.map((file) => file.text).join("");
}

function allowed(inline: string): string {
  return `'sha256-${createHash("sha256").update(inline).digest("base64")}'`;
}

mkdirSync(SERVED, { recursive: true });
const style = bundle("src/view/style.css");
for (const { name, title, connect } of PAGES) {
  const script = bundle(`src/${name}/main.ts`);
  const policy = `default-src 'none'; script-src ${allowed(script)}; style-src ${allowed(style)}; img-src data:; connect-src ${connect}; form-action 'none'; base-uri 'none'`;
  writeFileSync(
    `${SERVED}/${name}.html`,
    `<!doctype html>
<!-- Built from web/src by "npm run build". Its libraries are under the MIT licence: see NOTICE. -->
<html lang="en">
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="${policy}">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta name="referrer" content="no-referrer">
<link rel="icon" href="data:,">
<title>${title}</title>
<style>${style}</style>
<main>
${readFileSync(`src/${name}/page.html`, "utf8")}</main>
<script>${script}</script>
`,
  );
}
