//! What the gateway keeps on its disk: JSON by name. Each change is synced before it returns.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_private::{create_private_folder, open_private, sync_name_of};
use redb::{Database, DatabaseError, ReadableDatabase, StorageError, TableDefinition};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

const TABLE: TableDefinition<&str, &str> = TableDefinition::new("gateway");

/// An error that waiting does not mend. It ends the gateway.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Fatal(pub String);

pub(crate) struct Store {
    database: Database,
    path: PathBuf,
    /// The device and the inode of the file that is open.
    file: (u64, u64),
}

fn file_at(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|it| (it.dev(), it.ino()))
}

impl Store {
    pub fn open(folder: &Path) -> Result<Self> {
        create_private_folder(folder)?;
        let path = folder.join("gateway.redb");
        open_private(&path, File::options().write(true).create(true))?;
        let database = match Database::builder().set_cache_size(1 << 20).create(&path) {
            Err(DatabaseError::DatabaseAlreadyOpen) => {
                bail!("another gateway uses it: stop that, or give --state and another broker")
            }
            Err(DatabaseError::Storage(StorageError::Corrupted(why))) => bail!(
                "gateway.redb is damaged ({why}): move it away, and send again each input and order that has no final answer"
            ),
            database => database?,
        };
        let file = file_at(&path).context("gateway.redb was removed")?;
        let store = Store {
            database,
            path,
            file,
        };
        store.change([])?;
        File::open(folder)?.sync_all()?;
        sync_name_of(folder)?;
        Ok(store)
    }

    pub fn get<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        or_fatal(|| {
            let json = self
                .database
                .begin_read()?
                .open_table(TABLE)?
                .get_owned(name)?;
            Ok(json
                .map(|it| serde_json::from_str(it.value()))
                .transpose()?)
        })
    }

    /// The values of all the names that begin with `prefix`.
    pub fn under<T: DeserializeOwned>(&self, prefix: &str) -> Result<Vec<T>> {
        or_fatal(|| {
            let (table, mut values) = (self.database.begin_read()?.open_table(TABLE)?, Vec::new());
            for entry in redb::ReadableTable::range(&table, prefix..)? {
                let (name, json) = entry?;
                if !name.value().starts_with(prefix) {
                    break;
                }
                values.push(serde_json::from_str(json.value())?);
            }
            Ok(values)
        })
    }

    pub fn set(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.change([(name.to_owned(), json!(value))])
    }

    /// Makes all the `changes` or none. Null removes a name.
    pub fn change(&self, changes: impl IntoIterator<Item = (String, Value)>) -> Result<()> {
        or_fatal(|| {
            let mut transaction = self.database.begin_write()?;
            // In one phase, damage to the last write would pass for a power cut, and undo that write.
            transaction.set_two_phase_commit(true);
            let mut table = transaction.open_table(TABLE)?;
            for (name, value) in changes {
                match value {
                    Value::Null => table.remove(&*name)?,
                    value => table.insert(&*name, &*value.to_string())?,
                };
            }
            drop(table);
            transaction.commit()?;
            // What is written to a file that has lost its name is gone at the next start.
            ensure!(
                file_at(&self.path) == Some(self.file),
                "it was removed or replaced while the gateway ran: start the gateway again"
            );
            Ok(())
        })
    }
}

/// After a failed write, the database has to be opened again.
fn or_fatal<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    work().map_err(|error| Fatal(format!("gateway.redb has failed: {error}")).into())
}
