export default {
  dialect: "turso",
  schema: "drizzle-schema.js",
  out: process.env.OUTPUT_DIRECTORY,
  tablesFilter: ["drizzle_*"],
  dbCredentials: { url: process.env.DATABASE_URL },
};
