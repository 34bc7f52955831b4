//! Durations on the command line, which have the syntax of a schedule file.

pub fn parse_duration(text: &str) -> anyhow::Result<humantime::Duration> {
    relaysim_format::parse_duration(text).map(Into::into).map_err(anyhow::Error::msg)
}

pub fn parse_nanoseconds(text: &str) -> anyhow::Result<u64> {
    Ok(parse_duration(text)?.as_nanos().try_into().unwrap_or(u64::MAX))
}
