/** Writes src/generated from the OpenAPI document of $BURSA_BINARY. With --check, only compares. */

import { readFile, writeFile } from "node:fs/promises";

import generateTypes, { astToString, type OpenAPI3 } from "openapi-typescript";
import { format } from "prettier";
import ts from "typescript";

import { loadConfig } from "../src/config.js";
import type { Shape } from "../src/json.js";
import { runLocalNode } from "./local-node.js";

interface Schema {
  $ref?: string;
  type?: string | string[];
  format?: string;
  items?: Schema;
  properties?: Record<string, Schema>;
  allOf?: Schema[];
  oneOf?: Schema[];
  anyOf?: Schema[];
}

interface Operation {
  operationId: string;
  responses: Record<string, { content?: Record<string, { schema: Schema }> }>;
}

interface Document {
  paths: Record<string, Record<string, Operation>>;
  components: { schemas: Record<string, Schema> };
}

const AMOUNT_SCHEMAS = ["Amount", "MinorUnits"];
const EXCLUDED_PATHS = /^\/(?!v1\/)|^\/v1\/(status|cluster)$|\.csv$/;
const HEADER = "// Generated from the OpenAPI document by `npm run generate`. Do not edit.\n\n";

async function fetchDocument(configPath: string): Promise<Document> {
  const { endpoints, token } = await loadConfig(configPath);
  const headers = { authorization: `Bearer ${token}` };
  const response = await fetch(new URL("/openapi.json", endpoints[0]), { headers });
  // Without the prose, only a change of the API makes the files outdated.
  const dropProse = (key: string, value: unknown) =>
    ["description", "summary"].includes(key) && typeof value === "string" ? undefined : value;
  return JSON.parse(await response.text(), dropProse) as Document;
}

/** Keeps the application's routes with their successful responses, and the schemas that they use. */
function pruneDocument(document: Document): Document {
  const paths = Object.entries(document.paths).filter(([path]) => !EXCLUDED_PATHS.test(path));
  for (const operation of paths.flatMap(([, operations]) => Object.values(operations))) {
    const responses = Object.entries(operation.responses);
    operation.responses = Object.fromEntries(responses.filter(([status]) => status < "300"));
  }
  const findNames = (value: unknown) =>
    JSON.stringify(value).match(/(?<="#\/components\/schemas\/)\w+/g) ?? [];
  const names = new Set(findNames(paths));
  for (const name of names)
    findNames(document.components.schemas[name]).forEach((it) => names.add(it));
  const schemas = Object.entries(document.components.schemas).filter(([name]) => names.has(name));
  for (const entry of schemas.filter(([name]) => AMOUNT_SCHEMAS.includes(name))) {
    entry[1] = { type: "integer", format: "uint64" };
  }
  const components = { schemas: Object.fromEntries(schemas) };
  return { ...document, paths: Object.fromEntries(paths), components };
}

function isBigint(schema: { format?: string }): boolean {
  return schema.format === "uint64" || schema.format === "int64";
}

async function createTypes(document: Document): Promise<string> {
  const { factory, SyntaxKind } = ts;
  const ast = await generateTypes(document as unknown as OpenAPI3, {
    defaultNonNullable: false,
    emptyObjectsUnknown: true,
    transform(schema) {
      if (!isBigint(schema)) return undefined;
      const bigint = factory.createKeywordTypeNode(SyntaxKind.BigIntKeyword);
      const nullType = factory.createLiteralTypeNode(factory.createNull());
      const isNullable = [schema.type].flat().includes("null");
      return isNullable ? factory.createUnionTypeNode([bigint, nullType]) : bigint;
    },
  });
  const isNeeded = (node: ts.Node) =>
    ts.isInterfaceDeclaration(node) && ["components", "operations"].includes(node.name.text);
  return astToString(ast.filter(isNeeded), { formatOptions: { removeComments: true } });
}

function createRoutes({ paths, components }: Document): string {
  const getName = (reference: string) => reference.replace(/.*\//, "");
  const findShape = (schema: Schema | undefined, isInlined: boolean): Shape | undefined => {
    if (schema?.$ref !== undefined) {
      const target = components.schemas[getName(schema.$ref)];
      const isObject = target?.properties ?? target?.allOf;
      return isObject && !isInlined ? getName(schema.$ref) : findShape(target, isInlined);
    }
    if (schema === undefined || isBigint(schema)) return schema && true;
    if (schema.items) return findShape(schema.items, false);
    const variants = (schema.allOf ?? schema.oneOf ?? schema.anyOf)?.filter(
      (it) => it.type !== "null",
    );
    if (variants?.length === 1) return findShape(variants[0], isInlined);
    const parts = variants?.map((variant) => findShape(variant, true));
    if (parts?.includes(true)) return true;
    const fields = Object.entries(schema.properties ?? {})
      .map(([name, field]) => [name, findShape(field, false)] as const)
      .concat(
        (parts ?? []).flatMap((part) => Object.entries((part ?? {}) as Record<string, Shape>)),
      )
      .filter((field): field is [string, Shape] => field[1] !== undefined);
    return fields.length > 0 ? Object.fromEntries(fields) : undefined;
  };
  const routes = Object.entries(paths).flatMap(([path, operations]) =>
    Object.entries(operations).map(([method, { operationId, responses }]) => {
      const schema = Object.values(responses)[0]?.content?.["application/json"]?.schema;
      return [
        operationId,
        { method: method.toUpperCase(), path, shape: findShape(schema, false) },
      ] as const;
    }),
  );
  const shapes = Object.entries(components.schemas)
    .filter(([, schema]) => schema.properties ?? schema.allOf)
    .map(([name, schema]) => [name, findShape(schema, false)] as const);
  return `import type { Shape } from "../json.js";

    export const ROUTES = ${JSON.stringify(Object.fromEntries(routes))} as const;

    export const SHAPES: Record<string, Shape> = ${JSON.stringify(Object.fromEntries(shapes))};`;
}

const document = pruneDocument(await runLocalNode(fetchDocument));
const files = { "routes.ts": createRoutes(document), "types.ts": await createTypes(document) };
for (const [name, source] of Object.entries(files)) {
  const url = new URL(`../src/generated/${name}`, import.meta.url);
  const text = await format(HEADER + source, { parser: "typescript", printWidth: 100 });
  if (!process.argv.includes("--check")) {
    await writeFile(url, text);
  } else if (text !== (await readFile(url, "utf8"))) {
    console.error(`src/generated/${name} is outdated; in typescript/, run: npm run generate`);
    process.exitCode = 1;
  }
}
